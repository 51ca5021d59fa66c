package io.spotline.execution.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Locates the variables of HotSpot's flags, for those that no management interface can change. It
 * reads the tables that HotSpot exports for its serviceability agent.
 */
@SuppressWarnings("restricted")
final class HotSpotFlags {
    private final SymbolLookup library =
            SymbolLookup.libraryLookup(
                    Path.of(System.getProperty("java.home"), "lib", "server", "libjvm.so"),
                    Arena.global());

    /** Returns the variable of a flag that has HotSpot's type {@code intx}, of 8 bytes. */
    MemorySegment findVariable(String flagName) {
        long flagBytes = readColumn("Type", findType("JVMFlag"), "Size");
        long firstFlag = readLong(readColumn("Struct", findField("flags"), "Address"));
        long flagCount = readLong(readColumn("Struct", findField("numFlags"), "Address"));
        long nameOffset = readColumn("Struct", findField("_name"), "Offset");
        long addressOffset = readColumn("Struct", findField("_addr"), "Offset");
        for (long index = 0; index < flagCount; index++) {
            long flag = firstFlag + index * flagBytes;
            if (flagName.equals(readString(readLong(flag + nameOffset)))) {
                return MemorySegment.ofAddress(readLong(flag + addressOffset))
                        .reinterpret(Long.BYTES);
            }
        }
        throw new NoSuchElementException("The JVM has no flagName=" + flagName);
    }

    private long findType(String typeName) {
        return findRow("Type", typeName, _ -> true);
    }

    private long findField(String fieldName) {
        return findRow(
                "Struct",
                "JVMFlag",
                row -> fieldName.equals(readString(readColumn("Struct", row, "FieldName"))));
    }

    /** Returns the address of a row. The last row of a table has no type name. */
    private long findRow(String table, String typeName, LongPredicate isMatch) {
        long stride = readSymbol("gHotSpotVM" + table + "EntryArrayStride");
        for (long row = readSymbol("gHotSpotVM" + table + "s"); ; row += stride) {
            String name = readString(readColumn(table, row, "TypeName"));
            if (name == null) {
                throw new NoSuchElementException("The JVM does not describe typeName=" + typeName);
            } else if (name.equals(typeName) && isMatch.test(row)) {
                return row;
            }
        }
    }

    private long readColumn(String table, long row, String column) {
        return readLong(row + readSymbol("gHotSpotVM" + table + "Entry" + column + "Offset"));
    }

    private long readSymbol(String name) {
        return readLong(library.findOrThrow(name).address());
    }

    private static long readLong(long address) {
        return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
    }

    private static @Nullable String readString(long address) {
        return address == 0
                ? null
                : MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE).getString(0);
    }
}
