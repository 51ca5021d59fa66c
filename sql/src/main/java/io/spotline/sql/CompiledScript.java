package io.spotline.sql;

import io.spotline.protocol.message.PlannedListing;
import io.spotline.sql.bind.QueryText;
import io.spotline.sql.bind.ScriptBinder;
import io.spotline.sql.codegen.JobGenerator;
import io.spotline.sql.optimize.Optimizer;
import io.spotline.sql.optimize.PlanPrinter;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Output;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.ResultEncoding;
import io.spotline.sql.table.TableFunctions;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A script with its plans and its jar, which depend on the files' present statistics. */
public final class CompiledScript {
    public static final String JOB_CLASS_NAME = JobGenerator.JOB_CLASS_NAME;

    /** The output with the rows of a SELECT. */
    public static final String RESULT_NAME = Output.RESULT_NAME;

    private final List<Output> outputs;
    private final List<PlannedListing> listings;
    private final boolean hasRelativePath;
    private final byte[] jar;

    /**
     * What a script is planned for.
     *
     * @param store holds the files that the script reads
     * @param workingDirectory resolves their relative paths
     */
    public record Environment(
            ObjectStore store, Path workingDirectory, ResultEncoding resultEncoding) {}

    private CompiledScript(
            List<Output> outputs, TableFunctions tables, ResultEncoding resultEncoding)
            throws IOException {
        listings = tables.getListings();
        hasRelativePath = tables.hasRelativePath();
        this.outputs = outputs;
        jar = JobGenerator.generateJar(outputs, resultEncoding);
    }

    /**
     * Plans {@code query}.
     *
     * @throws io.spotline.sql.parse.SqlException for an invalid or unsupported statement
     * @throws QueryException for a script that is refused as a whole
     */
    public static CompiledScript compileScript(QueryText query, Environment environment)
            throws IOException {
        try {
            TableFunctions tables =
                    new TableFunctions(environment.store(), environment.workingDirectory());
            List<Output> outputs = ScriptBinder.bindScript(query, tables);
            if (outputs.isEmpty()) {
                throw new QueryException("the script has no SELECT and no COPY");
            }
            return new CompiledScript(
                    Optimizer.optimizeOutputs(outputs), tables, environment.resultEncoding());
        } catch (StackOverflowError _) {
            throw new QueryException(QueryException.NESTING_MESSAGE);
        }
    }

    public byte[] getJar() {
        return jar.clone();
    }

    /** Returns the only files for which the jar is valid. The job's graph must have them. */
    public List<PlannedListing> getListings() {
        return listings;
    }

    /** Returns whether the job depends on the working directory. */
    public boolean hasRelativePath() {
        return hasRelativePath;
    }

    /** Returns the columns of the script's SELECT; none if it has COPY statements instead. */
    public List<Column> getResultColumns() {
        return outputs.getFirst().format() instanceof Output.Format.Result
                ? outputs.getFirst().columns()
                : List.of();
    }

    public String explainPlans() {
        return outputs.stream()
                .map(
                        output ->
                                "output "
                                        + output.name()
                                        + "\n"
                                        + new PlanPrinter().formatPlan(output.plan()).indent(2))
                .collect(Collectors.joining());
    }
}
