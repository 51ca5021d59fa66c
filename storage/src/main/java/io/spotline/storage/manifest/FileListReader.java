package io.spotline.storage.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads the {@link FileLists} of one job. A list is identified by its digest, so it is read once,
 * at whichever of its copies is requested first. Thread-safe.
 */
public final class FileListReader {
    private final ObjectStore store;
    private final Map<String, byte[]> contentsByDigest = new ConcurrentHashMap<>();

    public FileListReader(ObjectStore store) {
        this.store = store;
    }

    /** Returns {@code part}, followed by the files that it lists. */
    public List<Entry> listPartFiles(Entry part, String baseUri) throws IOException {
        if (FileLists.isFileList(part)) {
            var _ = readContent(part, baseUri);
        }
        return listKnownFiles(part);
    }

    /** Like {@link #listPartFiles}, but omits the files of a list that has not been read. */
    public List<Entry> listKnownFiles(Entry part) {
        List<Entry> files = new ArrayList<>(List.of(part));
        byte[] content = FileLists.isFileList(part) ? contentsByDigest.get(part.getDigest()) : null;
        if (content != null) {
            String pathDirectory = FileLists.getDirectory(part.path());
            String objectDirectory = FileLists.getDirectory(part.object());
            new String(content, UTF_8)
                    .lines()
                    .map(line -> FileLists.parseLine(line, pathDirectory, objectDirectory))
                    .forEach(files::add);
        }
        return files;
    }

    /** Returns the verified bytes of {@code list}, which the caller must not modify. */
    public byte[] readContent(Entry list, String baseUri) throws IOException {
        byte[] content = contentsByDigest.get(list.getDigest());
        if (content != null) {
            return content;
        }
        String uri = StorageUris.joinUri(baseUri, list.object());
        content = list.length() == 0 ? new byte[0] : store.readBytes(uri, list.length());
        if (!HexFormat.of()
                .toHexDigits(Hashing.xxh3_64().hashBytesToLong(content))
                .equals(list.getDigest())) {
            throw new ObjectChangedException(uri, null);
        }
        contentsByDigest.put(list.getDigest(), content);
        return content;
    }
}
