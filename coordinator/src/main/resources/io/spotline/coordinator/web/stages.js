// The stages as a table, as bars on the time axis, and in detail. A click on an element with
// data-index selects that stage.

/** A largest task or partition of this many times the mean is highlighted. */
const HIGH_SKEW_FACTOR = 4;
const STAGE_BARS_HEIGHT = 110;
const MIN_LANE_HEIGHT = 5;
const MAX_LANE_HEIGHT = 40;
/** Stages that overlap by less than this fraction of the job share a lane. */
const LANE_OVERLAP_FRACTION = 0.002;
const MIN_LABELLED_BAR_FRACTION = 0.013;

function createStageButton(stage) {
  return createElement("button", { class: "link name", "data-index": stage.stage_index, title: stage.name }, formatStageName(stage));
}

function createSkewCell(text, maximum, sum, count, partitionIndex) {
  if (!(sum > 0 && count > 0)) return "";
  const factor = (maximum * count) / sum;
  return createElement(factor >= HIGH_SKEW_FACTOR ? "mark" : "span", {}, `${text} (${factor.toFixed(1)}×, #${partitionIndex})`);
}

function formatTimeCauses(times) {
  const causes = listTimeCauses(times);
  const totalSeconds = computeSum(causes, ({ value }) => value);
  return causes
    .filter(({ value }) => value >= 0.005 * totalSeconds)
    .map(({ name, value }) => `${name} ${formatDuration(value)}`)
    .join(", ");
}

function createCauseBar({ times }) {
  const segments = listTimeCauses(times).map(({ color, value }) =>
    createElement("div", { class: color, style: `width: ${formatPercentage(value, times.end_seconds - times.start_seconds)};` }),
  );
  return createElement("div", { class: "bar", title: formatTimeCauses(times) }, segments);
}

const STAGE_COLUMNS = [
  { heading: "Stage", getContent: createStageButton, getSortKey: (stage) => stage.stage_index },
  createNumberColumn("Start", (stage) => stage.interval?.start, formatDuration),
  createNumberColumn("End", (stage) => (stage.interval && isStageComplete(stage) && stage.end_seconds) || null, formatDuration),
  createNumberColumn("Duration", (stage) => stage.interval?.seconds, formatDuration),
  { heading: "By cause", getContent: createCauseBar },
  createNumberColumn("Tasks", (stage) => stage.task_count, (count, stage) =>
    stage.reused
      ? "reused"
      : `${formatCount(stage.finished_task_count)} / ${formatCount(count)}` +
        (stage.branch_counts ? ` (branches: ${formatBranchCounts(stage.branch_counts, stage.is_job_ended)})` : ""),
  ),
  createNumberColumn("Records", (stage) => stage.record_count, formatCount),
  createNumberColumn("Stored", (stage) => stage.stored_bytes, formatBytes),
  createNumberColumn("Spilled", (stage) => stage.spilled_bytes || null, formatBytes),
  createNumberColumn("Compute", (stage) => stage.compute_seconds, formatDuration),
  createNumberColumn("Slowest task", (stage) => stage.max_task_seconds, (maximum, stage) =>
    createSkewCell(formatDuration(maximum), maximum, stage.compute_seconds, stage.finished_task_count, stage.slowest_partition_index),
  ),
  createNumberColumn("Largest partition", (stage) => stage.max_partition_bytes, (maximum, stage) =>
    createSkewCell(formatBytes(maximum), maximum, stage.raw_bytes, stage.finished_task_count, stage.largest_partition_index),
  ),
  createNumberColumn("Rebuilt", (stage) => stage.rebuilt_task_count || null, formatCount),
  createTextColumn("Protection", formatProtection),
];

/** Returns the lane index of each of `stages`, which are sorted by their start. */
function assignLanes(stages, toleranceSeconds) {
  const laneEnds = [];
  return stages.map(({ interval }) => {
    const freeIndex = laneEnds.findIndex((end) => end <= interval.start + toleranceSeconds);
    const laneIndex = freeIndex < 0 ? laneEnds.length : freeIndex;
    laneEnds[laneIndex] = Math.max(laneEnds[laneIndex] ?? 0, interval.end);
    return laneIndex;
  });
}

/** A bar spans the stage's time, and is divided from bottom to top by cause. */
function createStageBars(stages, wallSeconds, selectedIndex) {
  const startedStages = stages.filter(({ interval }) => interval).sort((left, right) => left.interval.start - right.interval.start);
  const laneIndexes = assignLanes(startedStages, LANE_OVERLAP_FRACTION * wallSeconds);
  const laneCount = 1 + Math.max(0, ...laneIndexes);
  const laneHeight = Math.max(MIN_LANE_HEIGHT, Math.min(MAX_LANE_HEIGHT, Math.floor(STAGE_BARS_HEIGHT / laneCount)));
  const bars = startedStages.map((stage, index) => {
    const { start, seconds } = stage.interval;
    const isLabelled = seconds >= MIN_LABELLED_BAR_FRACTION * wallSeconds && laneHeight >= 12;
    return createElement(
      "button",
      {
        class: stage.stage_index === selectedIndex ? "selected" : "",
        "data-key": stage.stage_index,
        "data-index": stage.stage_index,
        title: `${formatStageName(stage)}, ${formatDuration(seconds)}\n${formatTimeCauses(stage.times)}`,
        style:
          `left: ${(100 * start) / wallSeconds}%; width: ${(100 * seconds) / wallSeconds}%; ` +
          `top: ${laneIndexes[index] * laneHeight}px; height: ${laneHeight - 1}px;`,
      },
      listTimeCauses(stage.times).map(({ color, value }) =>
        createElement("div", { class: color, style: `height: ${formatPercentage(value, stage.times.end_seconds - stage.times.start_seconds)};` }),
      ),
      isLabelled && createElement("span", {}, seconds >= 0.06 * wallSeconds ? formatStageName(stage) : stage.stage_index),
    );
  });
  const causes = TIME_CAUSES.filter(({ getSeconds }) => startedStages.some(({ times }) => times && getSeconds(times) > 0));
  return [
    createLegend([
      ...causes.map(({ color, name }) => [color, name]),
      ...(startedStages.some(({ times }) => !times) ? [["undivided", "not divided by cause"]] : []),
    ]),
    createElement("div", { id: "stage-bars", style: `height: ${laneCount * laneHeight}px;` }, bars),
  ];
}

function describeAttempt(attempt) {
  const holder = attempt.slow_holder_id && `; a request to worker ${attempt.slow_holder_id} took ${formatDuration(attempt.slow_request_seconds)}`;
  return (
    `Of its last attempts, task ${attempt.partition_index} on ${attempt.worker_address} was delayed most: ` +
    `${attempt.delay_cause.replace("_", " ")}, by ${formatDuration(attempt.delay_seconds)}${holder}.`
  );
}

function createStageDetails(stage) {
  if (!stage) return [createElement("p", { class: "muted" }, "Select a stage for its details and decisions.")];
  const attempt = findMaximum((stage.last_attempts ?? []).filter(({ delay_cause }) => delay_cause), ({ delay_seconds }) => delay_seconds);
  const counters = Object.entries(stage.counters).map(([name, value]) => `${name} ${formatCount(BigInt(value))}`);
  const lines = [
    stage.reuse_description && `${stage.reused ? "Reused" : "Not reused"}: ${stage.reuse_description}`,
    stage.slowest_branch_name && `Its slowest task is in the branch ${stage.slowest_branch_name}.`,
    stage.times && `Wall time: ${formatTimeCauses(stage.times)}.`,
    stage.source_bytes > 0 && `Its tasks read ${formatBytes(stage.source_bytes)}, and waited for the store for ${formatPercentage(stage.store_wait_share, 1)} of their time.`,
    stage.run_count > 0 && `Its divided tasks stored ${formatCountedNoun(stage.run_count, "run")}.`,
    stage.restored_task_count > 0 && `${formatCountedNoun(stage.restored_task_count, "partition")} restored from the store.`,
    stage.rejected_record_count > 0 && `${formatCountedNoun(stage.rejected_record_count, "bad record")} skipped.`,
    counters.length > 0 && `Counters: ${counters.join(", ")}.`,
    attempt && describeAttempt(attempt),
    ...stage.decisions.map((decision) => `At ${formatDuration(decision.time_seconds)}: ${describeDecision(decision)}`),
  ];
  return [
    createElement("p", {}, describeStage(stage)),
    createElement("ul", { class: "findings" }, lines.filter(Boolean).map((line) => createElement("li", {}, line))),
  ];
}
