package io.spotline.storage.directory;

import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/** Lists a directory tree in the order and with the paging of S3. Follows symbolic links. */
public final class DirectoryListing {
    /** Files with this name prefix are being written, and are not listed. */
    static final String TEMPORARY_PREFIX = ".spotline-tmp-";

    private DirectoryListing() {}

    /**
     * Returns up to {@code maxCount} entries whose file URIs start with {@code prefix} and sort
     * after {@code startAfter}. The page's token is the URI of its last entry.
     */
    public static ListPage listPage(
            String prefix, boolean recursive, String startAfter, int maxCount) throws IOException {
        return listPage(prefix, recursive, startAfter, maxCount, _ -> {});
    }

    /** Returns the URIs of the links to directories that a recursive listing follows. */
    public static List<String> listFollowedLinks(String prefix) throws IOException {
        List<String> uris = new ArrayList<>();
        ListPage _ = listPage(prefix, /* recursive= */ true, "", Integer.MAX_VALUE, uris::add);
        uris.removeIf(uri -> !Files.isSymbolicLink(StorageUris.getPath(uri)));
        return uris;
    }

    private static ListPage listPage(
            String prefix,
            boolean recursive,
            String startAfter,
            int maxCount,
            Consumer<String> subdirectoryListener)
            throws IOException {
        // A directory sorts as "name/". It is queued as "name", which sorts earlier, and queued
        // again once its type is known, so that only the entries of this page need a stat call.
        PriorityQueue<String> pendingUris = new PriorityQueue<>(StorageUris.NAME_ORDER);
        String rootUri = prefix.substring(0, prefix.lastIndexOf('/') + 1);
        Set<String> undecodableUris = new HashSet<>();
        addChildren(rootUri, prefix, startAfter, pendingUris, undecodableUris);
        List<ObjectInfo> objects = new ArrayList<>();
        List<String> directoryUris = new ArrayList<>();
        String lastUri = startAfter;
        while (!pendingUris.isEmpty()) {
            if (objects.size() + directoryUris.size() >= maxCount) {
                return new ListPage(objects, directoryUris, lastUri);
            }
            String uri = pendingUris.remove();
            Path path = StorageUris.getPath(uri);
            boolean isAfterStart = StorageUris.NAME_ORDER.compare(uri, startAfter) > 0;
            if (uri.endsWith("/")) {
                if (recursive && !isLinkCycle(path)) {
                    subdirectoryListener.accept(uri);
                    addChildren(uri, prefix, startAfter, pendingUris, undecodableUris);
                } else if (!recursive && isAfterStart) {
                    directoryUris.add(uri);
                    lastUri = uri;
                }
                continue;
            }
            Optional<ObjectInfo> file = LocalFiles.findListedFile(path);
            if (file.isEmpty() && Files.isDirectory(path)) {
                pendingUris.add(uri + "/");
            } else if (isAfterStart && file.isPresent()) {
                objects.add(new ObjectInfo(uri, file.get().length(), file.get().etag()));
                lastUri = uri;
            } else if (isAfterStart
                    && (undecodableUris.contains(uri)
                            || Files.exists(path, LinkOption.NOFOLLOW_LINKS))) {
                objects.add(new ObjectInfo(uri, 0, ""));
                lastUri = uri;
            }
        }
        return new ListPage(objects, directoryUris, null);
    }

    private static void addChildren(
            String directoryUri,
            String prefix,
            String startAfter,
            PriorityQueue<String> uris,
            Set<String> undecodableUris)
            throws IOException {
        for (Path child : LocalFiles.listChildren(StorageUris.getPath(directoryUri))) {
            String name = StorageUris.getFileName(child.toString());
            String uri = directoryUri + name;
            boolean canFollowStart =
                    StorageUris.NAME_ORDER.compare(uri + "/", startAfter) > 0
                            || startAfter.startsWith(uri + "/");
            if (canFollowStart && uri.startsWith(prefix) && !name.startsWith(TEMPORARY_PREFIX)) {
                uris.add(uri);
                if (!child.equals(child.resolveSibling(name))) {
                    undecodableUris.add(uri);
                }
            }
        }
    }

    private static boolean isLinkCycle(Path directory) throws IOException {
        if (!Files.isSymbolicLink(directory)) {
            return false;
        }
        Path target = directory.toRealPath();
        for (Path path = directory.getParent(); path != null; path = path.getParent()) {
            if (path.toRealPath().startsWith(target)) {
                return true;
            }
        }
        return false;
    }
}
