package io.spotline.cli.command;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code bin/spotline} creates the cache, and starts this JVM in a mode that requires it. */
@Command(
        name = "create-cache",
        description =
                "Creates the ahead-of-time cache that shortens a worker's start, unless it is"
                        + " current, and prints its directory. Run it when building an image.")
final class CreateCacheCommand implements Callable<Integer> {
    @Override
    public Integer call() throws CommandException {
        String cacheFile =
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("AOTCache")
                        .getValue();
        if (cacheFile.isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE, "SPOTLINE_AOT=off disables the cache; unset it");
        }
        System.out.println(Path.of(cacheFile).getParent());
        return ExitCode.SUCCESS.getNumber();
    }
}
