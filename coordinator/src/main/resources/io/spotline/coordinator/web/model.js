// Values that are derived from a JobReport.

/** The causes of a TimeBreakdown. They add up to its wall time. */
const TIME_CAUSES = [
  ["useful", "compute", "tasks ran", (times) => times.computing_seconds - times.discarded_seconds],
  ["recomputed", "repeated work", "attempts were discarded, or rebuilt lost partitions", (times) => times.discarded_seconds + times.rebuilding_seconds],
  ["lost-input", "lost input", "tasks waited for a rebuild or a restore", (times) => times.lost_input_seconds],
  ["absent", "absent workers", "workers were revoked, draining or quarantined", (times) => times.absent_seconds],
  ["stall", "stalls", "the job was stalled", (times) => times.stalled_seconds ?? 0],
  ["leader", "leader changes", "no coordinator assigned tasks", (times) => times.leader_change_seconds],
  ["transfer", "transfers", "slots waited for input or output", (times) => times.fetching_seconds + times.output_seconds],
  ["idle", "idle slots", "slots waited for a stage's last tasks or the next stage", (times) => times.tail_seconds + times.barrier_seconds],
  ["other", "other work", "other jobs or stages used the slots", (times) => times.other_work_seconds],
].map(([color, name, description, getSeconds]) => ({ color, name, description, getSeconds }));

function computeSum(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** Returns undefined if `items` is empty. */
function findMaximum(items, getValue) {
  return items.reduce((best, item) => (getValue(item) > getValue(best) ? item : best), items[0]);
}

/** Returns the causes that took time. A job of release 0.2.0 or earlier has no `times`. */
function listTimeCauses(times) {
  if (!times) return [];
  return TIME_CAUSES.map((cause) => ({ ...cause, value: cause.getSeconds(times) })).filter(({ value }) => value > 0);
}

function isJobEnded(job) {
  return ["completed", "failed", "cancelled"].includes(job.state);
}

/** A stalled job keeps its last forecast, which no longer holds. */
function findCurrentForecast(job) {
  return ["running", "committing"].includes(job.state) ? job.forecast : undefined;
}

function isStageComplete(stage) {
  const awaitsBranches = stage.branch_counts?.pending_count + stage.branch_counts?.running_count > 0;
  return stage.reused || (stage.task_count > 0 && stage.finished_task_count >= stage.task_count && !awaitsBranches);
}

/**
 * Returns a text such as "3 completed, 2 running" for the BranchCounts of a job or a stage.
 * `fatalCount` of the running branches have failed the job.
 */
function formatBranchCounts(counts, isEnded, fatalCount = 0) {
  const activeCounts = isEnded
    ? { unfinished: counts.running_count + counts.pending_count - fatalCount }
    : { running: counts.running_count, pending: counts.pending_count };
  const countsByState = {
    completed: counts.completed_count - counts.cached_count,
    cached: counts.cached_count,
    failed: counts.failed_count + fatalCount,
    ...activeCounts,
  };
  const states = Object.entries(countsByState).filter(([, count]) => count > 0);
  return states.map(([state, count]) => `${formatCount(count)} ${state}`).join(", ") || "none";
}

/**
 * Returns the used stages, each with its `decisions`, its `times` and `last_attempts` if known, and
 * its `interval` if it has started. An ended job's report has the activity of its last moment,
 * which is removed.
 */
function listStages(job) {
  const breakdownsByIndex = Map.groupBy(job.breakdown?.stages ?? [], (breakdown) => breakdown.stage_index);
  const decisionsByIndex = Map.groupBy(
    job.decisions.flatMap((decision) => decision.stage_indexes.map((index) => ({ ...decision, index }))),
    ({ index }) => index,
  );
  return job.stages
    .filter((stage) => !stage.unused)
    .map((stage) => {
      const hasStarted = !stage.reused && stage.start_seconds + stage.end_seconds + stage.running_task_count > 0;
      const end = stage.end_seconds > 0 ? stage.end_seconds : job.wall_seconds;
      return {
        ...stage,
        ...breakdownsByIndex.get(stage.stage_index)?.[0],
        decisions: decisionsByIndex.get(stage.stage_index) ?? [],
        interval: hasStarted ? { start: stage.start_seconds, end, seconds: Math.max(0, end - stage.start_seconds) } : undefined,
        is_job_ended: isJobEnded(job),
        running_task_count: isJobEnded(job) ? 0 : stage.running_task_count,
        checkpoint_state: isJobEnded(job) && stage.checkpoint_state === "pending" ? "none" : stage.checkpoint_state,
      };
    });
}

function formatStageName(stage) {
  return `${stage.stage_index}: ${stage.name}`;
}

// A verdict has a `status`, a color class `style`, and the `value` that is compared with the limit.

function createVerdict(job, limit, finalValue, forecastValue, warning) {
  const value = job.state === "completed" ? finalValue : forecastValue;
  if (!(limit > 0)) return { status: "not set", style: "", value };
  if (job.state === "completed" && value != null) {
    return value <= limit ? { status: "met", style: "good", value } : { status: "missed", style: "bad", value };
  }
  if (job.state === "failed" || job.state === "cancelled") return { status: "no result", style: "bad", value };
  if (value == null) return { status: "unknown", style: "uncertain", value };
  return warning ? { status: "at risk", style: "uncertain", value } : { status: "on track", style: "good", value };
}

function evaluateDeadline(job) {
  const forecast = findCurrentForecast(job);
  const verdict = createVerdict(job, job.deadline_seconds, job.wall_seconds, forecast?.wall_seconds, forecast?.deadline_warning);
  const hasPassed = job.deadline_seconds > 0 && job.wall_seconds > job.deadline_seconds;
  return hasPassed ? { ...verdict, status: "missed", style: "bad" } : verdict;
}

function evaluateBillLimit(job) {
  // The ratio is 0 if the job's work was too small to estimate the bill on demand.
  const ratio = job.forecast?.bill_ratio || undefined;
  const forecast = findCurrentForecast(job);
  return createVerdict(job, job.max_bill_ratio, ratio, forecast && ratio, forecast?.bill_warning);
}

/** Returns undefined unless a pool or the traffic between zones has a price in dollars. */
function computeDollars({ dollar_bill: bill }) {
  return bill && bill.priced_worker_seconds + bill.cross_zone_dollars > 0 ? bill.worker_dollars + bill.cross_zone_dollars : undefined;
}
