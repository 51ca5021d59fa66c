package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.protocol.message.CacheList;
import io.spotline.protocol.message.CacheReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "cache",
        description = "Lists or deletes the result caches of --cache.",
        subcommands = {CacheCommand.ListCommand.class, CacheCommand.DeleteCommand.class})
final class CacheCommand {
    @Command(name = "list", description = "Lists the caches.")
    static final class ListCommand implements Callable<Integer> {
        @Mixin private OutputOptions output = new OutputOptions();
        @Mixin private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (ApiClient client = connection.createClient()) {
                CacheList list = client.listCaches();
                Table table =
                        new Table()
                                .addRow("CACHE", "ENTRIES", "SIZE", "LIMIT", "LAST USE", "EXPIRES");
                for (CacheReport cache : list.getCachesList()) {
                    table.addRow(
                            cache.getName(),
                            cache.getEntryCount(),
                            Formats.formatBytes(cache.getStoredBytes()),
                            cache.getMaxBytes() == 0
                                    ? "none"
                                    : Formats.formatBytes(cache.getMaxBytes()),
                            Formats.formatTime(cache.getLastUseEpochSeconds()),
                            Formats.formatTime(cache.getExpiryEpochSeconds()));
                }
                output.printResult(list, table.formatTable());
            }
            return ExitCode.SUCCESS.getNumber();
        }
    }

    @Command(name = "delete", description = "Deletes a cache that no unfinished job uses.")
    static final class DeleteCommand implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "The cache's name.")
        private String name = "";

        @Mixin private ConnectionOptions connection = new ConnectionOptions();

        @Override
        public Integer call() throws IOException, InterruptedException {
            try (ApiClient client = connection.createClient()) {
                client.deleteCache(name);
            }
            return ExitCode.SUCCESS.getNumber();
        }
    }
}
