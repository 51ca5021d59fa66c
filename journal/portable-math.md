# The same bytes on every processor

## Problem

HotSpot replaces nine methods of `Math` with processor-specific code. With one worker lacking it, 8% of 200,000 scores changed, and the job completed.

## Options

| Option | Verdict |
| --- | --- |
| Rewrite the job's classes to call `StrictMath` | Misses reflection and the JDK's own calls, as in `RandomGenerator.nextGaussian` and `AffineTransform`. `LocalRunner` gets classes that are already loaded. |
| `-XX:-UseLibmIntrinsic` | Exists only on x86. Set there too, because it covers intrinsics that later JDKs add. |
| `-XX:-InlineMathNatives` | Also disables `sqrt`, `abs`, `min` and the bit conversions, which are exact. Not measured. |
| `-XX:DisableIntrinsic` with nine names | Chosen for the launcher and the template. It covers every caller in every tier. |
| Refuse `LocalRunner` without that option | Would break each existing test of a job. |
| Let `LocalRunner` load an agent | Chosen for such a JVM. It redirects calls and method references, also in the JDK. It misses reflection, and values and method references that exist before the first run. |

## Cost

Measured on an Intel Xeon at a load average of 15 on 32 cores, with 200,000 arguments. Each figure is the range of three alternating runs, in ns per call.

| Method | Intrinsic | `-UseLibmIntrinsic` | `DisableIntrinsic` | Results that change |
| --- | --- | --- | --- | --- |
| `log` | 7 to 11 | 8 to 13 | 8 to 12 | 4.1% |
| `log10` | 8 to 12 | 16 to 22 | 16 to 22 | 8.0% |
| `exp` | 5 to 7 | 9 to 15 | 9 to 15 | 9.6% |
| `pow` | 15 to 23 | 51 to 67 | 55 to 67 | 9.7% |
| `sin` | 10 to 17 | 23 to 31 | 22 to 23 | 3.3% |
| `cos` | 9 to 14 | 21 to 190 | 37 to 39 | 3.3% |
| `tan` | 14 to 26 | 20 to 30 | 37 to 113 | 3.6% |
| `tanh` | 14 to 28 | 19 to 29 | 20 to 38 | 13.7% |
| `cbrt` | 7 to 45 | 11 to 20 | 11 to 12 | 8.4% |

The options were measured separately, and the launcher sets both. The largest values are disturbances by other work. No data path of the engine calls these methods.

## Other sources

One program ran on JDK 25 for x86-64, and on Debian's JDK 17 for AArch64 under QEMU, with the release's native libraries. No JDK 25 for AArch64 was available, and no AMD processor.

| Source | Result |
| --- | --- |
| The nine methods, 100,000 arguments each | Without the option, all nine differ between the two. AArch64 has intrinsics only for `sin` and `cos`. With it, all are equal. |
| `Math.fma`, `Math.sqrt`, `x * x + c` | Equal. Java never contracts an expression. |
| zstd at levels 1 and 3, libdeflate at levels 3 and 6, on 4 MB of reads, text and machine code | Equal bytes |
| The NaN of `0.0 / 0.0` | Its sign bit is set only on x86. Partitions, keys, Parquet and BAM store one canonical NaN, so only a function that reads the bits, as `copySign` does, sees that. |
| ISA-L | By reading: it only inflates. |
| LZ4, and the choice of a block's encoding | By reading: digests and layouts use uncompressed bytes. |
| The Vector API | By reading: its transcendental functions and the order of its reductions depend on the processor. The launcher does not add its module. |

Open: external commands and a job's own native libraries can depend on the processor. A rebuild then fails on its digest, and `--verify-determinism` can reveal it.
