// The top of a job's view: alerts, both targets, and the wall time and the bill by cause.

const MAX_ACCOUNTING_AGE_SECONDS = 5;
const MAX_CACHE_MISS_COUNT = 5;
const MAX_MISSED_BRANCH_NAME_COUNT = 10;

function createStackTrace(text) {
  return text && createElement("details", {}, createElement("summary", {}, "Stack trace"), createElement("pre", {}, text));
}

function createFailureAlert({ message, branch_name, stage_name, operator_name, input, attempt_count, stack_trace }) {
  const fields = Object.entries({ branch: branch_name, stage: stage_name, operator: operator_name, input, attempts: attempt_count });
  return createAlert(
    "failure",
    createElement("strong", {}, message),
    fields.filter(([, value]) => value).map(([name, value]) => createElement("p", {}, `${name}: ${value}`)),
    createStackTrace(stack_trace),
  );
}

function describeCacheUse(job) {
  if (!job.cache_name) return [];
  const describeMiss = ({ reason, branch_count, branch_names }) => {
    const names = branch_names.slice(0, MAX_MISSED_BRANCH_NAME_COUNT);
    const others = branch_count > names.length ? ` and ${formatCount(branch_count - names.length)} more` : "";
    return `The job computes ${names.join(", ")}${others}: ${reason}.`;
  };
  return [
    `${formatCountedNoun(job.branch_counts?.cached_count ?? 0, "branch", "branches")} and ${formatDuration(job.reused_compute_seconds)} ` +
      `of compute time are from the cache ${job.cache_name}.`,
    ...job.cache_misses.slice(0, MAX_CACHE_MISS_COUNT).map(describeMiss),
    job.cache_misses.length > MAX_CACHE_MISS_COUNT && '"spotline explain" lists further reasons.',
  ];
}

function createAlerts(job) {
  const forecast = findCurrentForecast(job);
  const warnings = [
    job.stall_reason && !isJobEnded(job) && `Stalled: ${job.stall_reason}`,
    forecast?.deadline_warning,
    forecast?.bill_warning,
    ...job.stages.map((stage) => stage.advice),
    job.corrupt_partition_count + job.corrupt_checkpoint_partition_count > 0 &&
      `${job.corrupt_partition_count} partition files and ${job.corrupt_checkpoint_partition_count} ` +
        "checkpoint objects failed verification and were not used.",
    job.rejected_record_count > 0 &&
      `${formatCountedNoun(job.rejected_record_count, "bad record")} skipped. A completed job lists them in the output that allowBadRecords names.`,
  ];
  const fatalBranchCount = job.failure?.branch_name && job.branch_counts?.running_count > 0 ? 1 : 0;
  const notices = [
    job.branch_counts && `Branches: ${formatBranchCounts(job.branch_counts, isJobEnded(job), fatalBranchCount)}.`,
    ...describeCacheUse(job),
    !isJobEnded(job) && job.wall_seconds - job.accounted_wall_seconds > MAX_ACCOUNTING_AGE_SECONDS &&
      `The compute time and the bill are as of ${formatDuration(job.accounted_wall_seconds)}. They advance when the store is writable.`,
    job.resumed_job_id &&
      `This job resumes job ${job.resumed_job_id}, and reuses ${formatCountedNoun(job.stages.filter((stage) => stage.reused).length, "stage")} ` +
        `with ${formatDuration(job.reused_compute_seconds)} of compute time.`,
    job.retention_refusal && `The job retained no data, because ${job.retention_refusal}.`,
    job.retained_until_epoch_seconds > 0 &&
      `At its end, the job retained its data until ${formatTime(job.retained_until_epoch_seconds)} at the latest. ` +
        `While "spotline retained list" shows it, --resume ${job.job_id} reuses it.`,
  ];
  return [
    job.failure && createFailureAlert(job.failure),
    warnings.filter(Boolean).map((message) => createAlert("", message)),
    notices.filter(Boolean).map((message) => createAlert("notice", message)),
  ];
}

function createDeadlineFigure(job, stages) {
  const { status, style, value } = evaluateDeadline(job);
  const limit = job.deadline_seconds > 0 ? ` (limit ${formatDuration(job.deadline_seconds)})` : "";
  const notes = [`${stages.filter(isStageComplete).length} of ${formatCountedNoun(stages.length, "stage")}`];
  if (job.state === "completed" && limit) {
    notes.unshift(`${formatDuration(Math.abs(job.deadline_seconds - value))} ${status === "met" ? "early" : "late"}`);
  } else if (!isJobEnded(job) && value != null) {
    const basis = job.forecast.reference_job_id ? `from job ${job.forecast.reference_job_id}` : "extrapolated";
    notes.push(`forecast ${formatDuration(value)}, ending ${formatTime(job.submitted_epoch_seconds + value)} (${basis})`);
  } else if (!isJobEnded(job)) {
    notes.push(job.state === "stalled" ? "no forecast while stalled" : "no forecast until a task has finished");
  }
  return createFigure("Wall time", formatDuration(job.wall_seconds) + limit, [createVerdictBadge("deadline", status, style), " ", notes.join("; ")], `target ${style}`);
}

function createBillRatioFigure(job) {
  const { status, style, value } = evaluateBillLimit(job);
  const limit = job.max_bill_ratio > 0 ? ` (limit ${formatRatio(job.max_bill_ratio)})` : "";
  return createFigure(
    isJobEnded(job) ? "Bill ratio" : "Bill ratio, forecast",
    (value == null ? "–" : formatRatio(value)) + limit,
    [createVerdictBadge("bill limit", status, style), " relative to on demand without failures"],
    `target ${style}`,
  );
}

function createVerdictBadge(target, status, style) {
  return createElement("span", { class: `verdict ${style}` }, `${target} ${status}`);
}

function createBillFigure(job) {
  const dollars = computeDollars(job);
  const forecast = findCurrentForecast(job);
  const pricedSeconds = job.dollar_bill?.priced_worker_seconds;
  const notes = [
    `${formatWorkerTime(job.billed_worker_seconds)} billed`,
    dollars != null && pricedSeconds < 0.995 * job.billed_worker_seconds &&
      `only ${formatPercentage(pricedSeconds, job.billed_worker_seconds)} of it has a price in dollars`,
    forecast && `forecast ${formatWorkerTime(forecast.price_weighted_worker_seconds)} price-weighted`,
  ];
  const note = notes.filter(Boolean).join("; ");
  return dollars == null
    ? createFigure("Bill, price-weighted", formatWorkerTime(job.price_weighted_worker_seconds), note)
    : createFigure("Bill", formatDollars(dollars), note);
}

function createJobFigures(job, stages) {
  return [
    createDeadlineFigure(job, stages),
    createBillRatioFigure(job),
    createBillFigure(job),
    createFigure(
      "Revocations",
      formatCount(job.revocation_count),
      `partitions: ${formatCount(job.rebuilt_partition_count)} rebuilt, ${formatCount(job.restored_partition_count)} restored`,
    ),
    createFigure(
      "Checkpoints",
      formatCount(job.saved_checkpoint_count),
      `${formatBytes(job.uploaded_bytes)} uploaded; ${formatBytes(job.copied_bytes)} copied to peers`,
    ),
  ];
}

/** Each part has `color`, `name`, `description` and `value`. Parts below 0.05% are not listed. */
function createCauseChart(parts, formatValue) {
  const total = computeSum(parts, ({ value }) => value);
  const createSegment = ({ color, value }) => createElement("div", { class: color, style: `width: ${formatPercentage(value, total)};` });
  const createRow = ({ color, name, description, value }) =>
    createElement(
      "tr",
      { "data-key": name },
      createElement("td", { class: "label" }, createSwatch(color), name),
      createElement("td", { class: "number" }, formatValue(value)),
      createElement("td", { class: "number" }, formatPercentage(value, total)),
      createElement("td", { class: "muted" }, description),
    );
  return [
    createElement("div", { class: "bar" }, parts.map(createSegment)),
    createElement("table", { class: "causes" }, createElement("tbody", {}, parts.filter(({ value }) => value >= 0.0005 * total).map(createRow))),
  ];
}

function createTimeChart(job) {
  const times = job.breakdown?.times;
  // The wall time of an unfinished job is that of the decision log, which lags behind the breakdown.
  const scale = Math.min(1, job.wall_seconds / (times?.end_seconds - times?.start_seconds) || 1);
  const causes = listTimeCauses(times).map((cause) => ({ ...cause, value: scale * cause.value }));
  return causes.length > 0 ? createCauseChart(causes, formatDuration) : [createElement("p", { class: "muted" }, "The report has no times by cause.")];
}

/** Divides the workers' bill in proportion to slot time, so each part has the job's mean price. */
function createBillChart(job) {
  const slotSeconds = Math.max(job.billed_slot_seconds, job.compute_seconds);
  if (!(slotSeconds > 0)) return [createElement("p", { class: "muted" }, "No worker has been billed.")];
  const hasDollars = job.dollar_bill?.priced_worker_seconds > 0;
  const billPerSlotSecond = (hasDollars ? job.dollar_bill.worker_dollars : job.price_weighted_worker_seconds) / slotSeconds;
  const parts = [
    ["useful", "useful work", "results that were used", job.compute_seconds - job.recomputed_seconds],
    ["recomputed", "repeated work", "lost, failed or duplicate attempts, and rebuilds", job.recomputed_seconds],
    ["idle", "idle slots", "billed without a task", slotSeconds - job.compute_seconds],
  ].map(([color, name, description, seconds]) => ({ color, name, description, value: seconds * billPerSlotSecond }));
  if (hasDollars) {
    const { cross_zone_bytes: byteCount, cross_zone_dollars: value } = job.dollar_bill;
    parts.push({ color: "transfer", name: "traffic", description: `${formatBytes(byteCount)} between zones`, value });
  }
  return createCauseChart(parts, hasDollars ? formatDollars : (seconds) => formatWorkerTime(seconds, job.price_weighted_worker_seconds));
}
