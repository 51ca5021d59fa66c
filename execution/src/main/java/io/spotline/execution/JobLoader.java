package io.spotline.execution;

import io.spotline.api.Job;
import java.nio.file.Path;
import java.util.Map;

/** Runs {@link Job#define} and plans the resulting graph. */
@SuppressWarnings("DoNotCallSuggester")
public final class JobLoader {
    private JobLoader() {}

    /** Loads {@code className} from {@code jar} in a class loader of its own. */
    public static LoadedJob loadJob(Path jar, String className, Map<String, String> arguments)
            throws InvalidJobException {
        throw new InvalidJobException("The planner is not implemented yet", null);
    }

    /** Plans a job that is already instantiated. */
    public static LoadedJob loadJob(Job job, Map<String, String> arguments)
            throws InvalidJobException {
        throw new InvalidJobException("The planner is not implemented yet", null);
    }
}
