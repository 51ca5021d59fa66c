import io.spotline.api.Emitter;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;

/** Calls methods of {@code Math} whose intrinsics differ from {@code StrictMath} in the last bit. */
public final class FrozenMathJob implements Job {
    record Score(long key, double value) {}

    @Override
    public void define(Pipeline pipeline) {
        pipeline.range(4)
                .flatMap(Score.class, FrozenMathJob::emitScores)
                .repartition()
                .sortByLong(Score::key)
                .writeTsv("scores");
    }

    private static void emitScores(long block, Emitter<Score> output) {
        for (long key = block * 500; key < (block + 1) * 500; key++) {
            output.emit(new Score(key, Math.exp(Math.log(key + 1.5) / 3)));
        }
    }
}
