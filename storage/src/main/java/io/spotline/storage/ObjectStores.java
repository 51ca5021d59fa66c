package io.spotline.storage;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.s3.S3Config;
import io.spotline.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Creates stores that serve both S3 and file URIs. The S3 client is created at its first use. */
public final class ObjectStores {
    private ObjectStores() {}

    /**
     * Returns a store that takes its S3 settings from the standard AWS configuration. The variable
     * {@code SPOTLINE_S3_SHARDS}, a comma-separated list of endpoint URLs, replaces its endpoint.
     * That multiplies the disk and bandwidth of the stand-in store, which runs on one machine: the
     * fleet benchmark needs it for an input of 144 GB on machines with 32 GB of disk. It is unset
     * by default because S3 scales by itself. See journal/scale.md.
     */
    public static ObjectStore createDefault() {
        String endpoints = System.getenv().getOrDefault("SPOTLINE_S3_SHARDS", "");
        S3Config config = S3Config.createDefault();
        return endpoints.isEmpty()
                ? createStore(config)
                : createShardedStore(
                        Arrays.stream(endpoints.split(","))
                                .map(endpoint -> config.withEndpoint(URI.create(endpoint), null))
                                .toList());
    }

    /** Returns a store that spreads its objects over the endpoints of {@code shardConfigs}. */
    public static ObjectStore createShardedStore(List<S3Config> shardConfigs) {
        return new ShardedObjectStore(
                shardConfigs.stream().map(ObjectStores::createStore).toList());
    }

    public static ObjectStore createStore(S3Config s3Config) {
        return new SchemeStore(s3Config);
    }

    private static final class SchemeStore extends RoutingObjectStore {
        private final ObjectStore directoryStore = new DirectoryObjectStore();
        private final S3Config s3Config;
        private @Nullable ObjectStore s3Store;

        SchemeStore(S3Config s3Config) {
            this.s3Config = s3Config;
        }

        @Override
        ObjectStore selectStore(String uri) throws IOException {
            return StorageUris.isS3Uri(uri) ? getS3Store(uri) : directoryStore;
        }

        private synchronized ObjectStore getS3Store(String uri) throws IOException {
            if (s3Store == null) {
                s3Store = new S3ObjectStore(s3Config, uri);
            }
            return s3Store;
        }

        @Override
        public ListPage listPage(String prefix, boolean recursive, @Nullable String token)
                throws IOException {
            return selectStore(prefix).listPage(prefix, recursive, token);
        }

        @Override
        public void deleteObjects(Collection<String> uris) throws IOException {
            directoryStore.deleteObjects(
                    uris.stream().filter(uri -> !StorageUris.isS3Uri(uri)).toList());
            List<String> s3Uris = uris.stream().filter(StorageUris::isS3Uri).toList();
            if (!s3Uris.isEmpty()) {
                getS3Store(s3Uris.getFirst()).deleteObjects(s3Uris);
            }
        }

        @Override
        public void deletePrefix(String directoryUri, Predicate<String> uriFilter)
                throws IOException {
            selectStore(directoryUri).deletePrefix(directoryUri, uriFilter);
        }

        @Override
        public void abortUploads(String directoryUri, Predicate<String> uriFilter)
                throws IOException {
            selectStore(directoryUri).abortUploads(directoryUri, uriFilter);
        }

        @Override
        public synchronized void close() {
            if (s3Store != null) {
                s3Store.close();
            }
        }
    }
}
