package io.spotline.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.message.CacheEntry;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class StoredCacheTest {
    private static final String CACHE_URI = "s3://bucket/caches/nightly/0/";

    @Test
    void abortsOnlyTheUploadsOfIdleEntries() throws IOException {
        List<String> keptUris = List.of(CACHE_URI + "data/active/3/0", CACHE_URI + "index");
        List<String> uploadUris = new ArrayList<>(keptUris);
        uploadUris.add(CACHE_URI + "data/idle/3/0");

        new StoredCache(createStore(uploadUris), CACHE_URI).abortCopies(id -> !id.equals("active"));

        assertThat(uploadUris).isEqualTo(keptUris);
    }

    @Test
    void omitsAnEntryWhoseDescriptorIsRefusedButWaitsOutAnOutage() throws IOException {
        assertThat(readEntry(new StoreAccessDeniedException(CACHE_URI, null))).isEmpty();
        assertThatThrownBy(() -> readEntry(new StoreUnavailableException(CACHE_URI, null)))
                .isInstanceOf(StoreUnavailableException.class);
    }

    private static Map<String, CacheEntry> readEntry(IOException failure) throws IOException {
        ObjectStore store =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                ObjectStore.class.getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                (_, _, _) -> {
                                    throw failure;
                                });
        return new StoredCache(store, CACHE_URI)
                .readEntries(
                        List.of(
                                new StoredCache.Descriptor(
                                        new ObjectInfo(CACHE_URI + "entry", 1, ""),
                                        "key-1",
                                        "key",
                                        1)));
    }

    /** Returns a store that only removes aborted uploads from {@code uploadUris}. */
    @SuppressWarnings("unchecked")
    private static ObjectStore createStore(List<String> uploadUris) {
        return (ObjectStore)
                Proxy.newProxyInstance(
                        ObjectStore.class.getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        (_, method, arguments) -> {
                            assertThat(method.getName()).isEqualTo("abortUploads");
                            Predicate<String> uriFilter = (Predicate<String>) arguments[1];
                            return uploadUris.removeIf(
                                    uri ->
                                            uri.startsWith(arguments[0] + "/")
                                                    && uriFilter.test(uri));
                        });
    }
}
