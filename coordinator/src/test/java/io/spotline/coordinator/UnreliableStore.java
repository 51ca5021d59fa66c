package io.spotline.coordinator;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Creates clients of the directory store that fail on demand. */
final class UnreliableStore {
    volatile boolean isDown;
    volatile boolean refusesConditionalWrites;
    volatile boolean ignoresConditions;
    volatile int cutOffMemberIndex = -1;
    volatile Duration clockOffset = Duration.ZERO;

    /** Delays each conditional write. */
    volatile Duration writeLatency = Duration.ZERO;

    /** The number of conditional writes that are applied and then reported as failed. */
    final AtomicInteger lostReplyCount = new AtomicInteger();

    /** Runs before each {@code findObject}. */
    volatile LookupListener lookupListener = _ -> {};

    /** Runs before each call whose first argument is a URI. */
    volatile LookupListener argumentListener = _ -> {};

    /** Runs before each call, with the name of its method. */
    volatile Consumer<String> callListener = _ -> {};

    @FunctionalInterface
    interface LookupListener {
        void handleLookup(String uri) throws Exception;
    }

    ObjectStore createClient(int memberIndex) {
        ObjectStore store = ObjectStores.createDefault();
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        (_, method, arguments) ->
                                invokeMethod(memberIndex, store, method, arguments));
    }

    private Object invokeMethod(
            int memberIndex, ObjectStore store, Method method, Object[] arguments)
            throws Throwable {
        callListener.accept(method.getName());
        if (arguments != null && arguments[0] instanceof String uri) {
            argumentListener.handleLookup(uri);
        }
        boolean isConditionalWrite = method.getName().equals("putIfAbsent");
        if (((isDown || memberIndex == cutOffMemberIndex) && arguments != null)
                || (refusesConditionalWrites && isConditionalWrite)) {
            throw new StoreUnavailableException(String.valueOf(arguments[0]), null);
        }
        if (isConditionalWrite && writeLatency.isPositive()) {
            Thread.sleep(writeLatency);
        }
        if (isConditionalWrite && ignoresConditions) {
            store.putBytes((String) arguments[0], (byte[]) arguments[1]);
            return true;
        }
        if (method.getName().equals("findObject")) {
            lookupListener.handleLookup((String) arguments[0]);
        }
        Object result;
        try {
            result = method.invoke(store, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
        if (isConditionalWrite
                && lostReplyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            throw new StoreUnavailableException(String.valueOf(arguments[0]), null);
        }
        return result instanceof Instant time ? time.plus(clockOffset) : result;
    }
}
