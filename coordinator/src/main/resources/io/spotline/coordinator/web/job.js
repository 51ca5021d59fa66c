// The view of one JobReport.

/** A largest task or partition of this many times the mean is highlighted. */
const HIGH_SKEW_FACTOR = 4;

function isJobEnded(job) {
  return ["completed", "failed", "cancelled"].includes(job.state);
}

function getWarnings(job) {
  const advice = (job.stages ?? []).map((stage) => stage.advice);
  return [job.forecast?.deadline_warning, job.forecast?.bill_warning, ...advice].filter(Boolean);
}

function createAlerts(job) {
  const messages = [job.stall_reason && `Stalled: ${job.stall_reason}`, ...getWarnings(job)];
  if (job.corrupt_partition_count + job.corrupt_checkpoint_partition_count > 0) {
    messages.push(
      `${job.corrupt_partition_count} partition files and ${job.corrupt_checkpoint_partition_count} ` +
        "checkpoint objects failed verification and were not used.",
    );
  }
  const alerts = messages.filter(Boolean).map((message) => createElement("div", { class: "alert" }, message));
  if (job.failure) {
    const { message, stage_name, operator_name, input, attempt_count, stack_trace } = job.failure;
    const fields = Object.entries({ stage: stage_name, operator: operator_name, input, attempts: attempt_count });
    alerts.unshift(
      createElement(
        "div",
        { class: "alert failure" },
        createElement("strong", {}, message),
        fields.filter(([, value]) => value).map(([name, value]) => createElement("p", {}, `${name}: ${value}`)),
        createElement("pre", {}, stack_trace),
      ),
    );
  }
  return alerts;
}

function formatWorkerTime(seconds) {
  return seconds < 7200 ? `${formatNumber(seconds)} worker-s` : `${formatNumber(seconds / 3600)} worker-h`;
}

function createForecastFigures({ forecast, ...job }) {
  if (isJobEnded(job)) return [];
  if (!forecast) return [createFigure("Forecast", "none yet", "until the first task has finished")];
  return [
    createFigure(
      "Forecast finish",
      formatDuration(forecast.wall_seconds),
      `${formatTime(job.submitted_epoch_seconds + forecast.wall_seconds)}; ` +
        (forecast.reference_job_id ? `from job ${forecast.reference_job_id}` : "extrapolated, so rough"),
    ),
    createFigure(
      "Forecast bill",
      formatWorkerTime(forecast.price_weighted_worker_seconds),
      formatBillRatio(forecast, job),
    ),
  ];
}

function formatBillRatio(forecast, job) {
  const limit = job.max_bill_ratio > 0 ? ` (limit ${formatNumber(job.max_bill_ratio)})` : "";
  return `${forecast.bill_ratio.toFixed(2)} of on-demand${limit}`;
}

function listUsedStages(job) {
  return job.stages.filter((stage) => !stage.unused);
}

function createJobFigures(job) {
  const completedCount = job.stages.filter(
    (stage) => stage.task_count > 0 && stage.finished_task_count >= stage.task_count,
  ).length;
  const deadline = job.deadline_seconds > 0 ? `; deadline ${formatDuration(job.deadline_seconds)}` : "";
  const billRatio = job.state === "completed" && job.forecast ? `; ${formatBillRatio(job.forecast, job)}` : "";
  const releases = job.released_worker_count > 0 ? `; released workers: ${formatCount(job.released_worker_count)}` : "";
  return [
    createFigure(
      "Wall time",
      formatDuration(job.wall_seconds),
      `${completedCount} of ${listUsedStages(job).length} stages${deadline}`,
    ),
    createFigure(
      "Bill, price-weighted",
      formatWorkerTime(job.price_weighted_worker_seconds),
      `${formatWorkerTime(job.billed_worker_seconds)} billed${billRatio}`,
    ),
    ...createForecastFigures(job),
    createFigure(
      "Revocations",
      formatCount(job.revocation_count),
      `partitions: ${formatCount(job.rebuilt_partition_count)} rebuilt, ` +
        `${formatCount(job.restored_partition_count)} restored; leader changes: ${job.leader_change_count}${releases}`,
    ),
    createFigure(
      "Checkpoints",
      formatCount(job.saved_checkpoint_count),
      `${formatBytes(job.uploaded_bytes)} uploaded; ${formatBytes(job.copied_bytes)} copied to peers`,
    ),
  ];
}

function createSlotTimeBar(job) {
  const parts = Object.entries({
    useful: job.compute_seconds - job.recomputed_seconds,
    recomputed: job.recomputed_seconds,
    idle: Math.max(0, job.billed_slot_seconds - job.compute_seconds),
  });
  const totalSeconds = parts.reduce((sum, [, seconds]) => sum + seconds, 0);
  const segments = parts.map(([name, seconds]) => {
    const segment = createElement("div", { class: name });
    segment.style.width = formatShare(seconds, totalSeconds);
    return segment;
  });
  return [
    createElement("div", { class: "bar" }, segments),
    createLegend(
      parts.map(([name, seconds]) => [name, `${name} ${formatDuration(seconds)} (${formatShare(seconds, totalSeconds)})`]),
      ...(isJobEnded(job) ? [] : ["A running task counts as idle until it ends."]),
    ),
  ];
}

function createSkewCell(text, maximum, sum, count, partitionIndex) {
  if (!(sum > 0 && count > 0)) return "";
  const factor = (maximum * count) / sum;
  return createElement(
    factor >= HIGH_SKEW_FACTOR ? "mark" : "span",
    {},
    `${text} (${factor.toFixed(1)}× mean, #${partitionIndex})`,
  );
}

const STAGE_COLUMNS = [
  ["Stage", (stage) => `${stage.stage_index}: ${stage.name}`],
  ["Tasks", (stage) => `${formatCount(stage.finished_task_count)} / ${formatCount(stage.task_count)}`, "number"],
  ["Records", (stage) => formatCount(stage.record_count), "number"],
  ["Stored", (stage) => formatBytes(stage.stored_bytes), "number"],
  ["Spilled", (stage) => formatBytes(stage.spilled_bytes), "number"],
  ["Compute", (stage) => formatDuration(stage.compute_seconds), "number"],
  ["Store wait", (stage) => (stage.source_bytes > 0 ? formatShare(stage.store_wait_share, 1) : ""), "number"],
  [
    "Slowest task",
    ({ max_task_seconds: maximum, ...stage }) =>
      createSkewCell(formatDuration(maximum), maximum, stage.compute_seconds, stage.finished_task_count, stage.slowest_partition_index),
    "number",
  ],
  [
    "Largest partition",
    ({ max_partition_bytes: maximum, ...stage }) =>
      createSkewCell(formatBytes(maximum), maximum, stage.raw_bytes, stage.finished_task_count, stage.largest_partition_index),
    "number",
  ],
  ["Rebuilt", (stage) => formatCount(stage.rebuilt_task_count), "number"],
  ["Restored", (stage) => formatCount(stage.restored_task_count), "number"],
  ["Protection", formatProtection],
];

function formatDecisionInputs({ inputs }) {
  return Object.keys(inputs)
    .sort()
    .map((name) => `${name}\u00a0${(name.endsWith("_bytes") ? formatBytes : formatNumber)(inputs[name])}`)
    .join(", ");
}

const DECISION_COLUMNS = [
  ["Time", (decision) => formatDuration(decision.time_seconds), "number"],
  ["Kind", (decision) => decision.kind],
  ["Decision", (decision) => decision.description],
  ["Expected gain", (decision) => (decision.expected_gain_seconds ? formatDuration(decision.expected_gain_seconds) : ""), "number"],
  ["Inputs", formatDecisionInputs, "muted"],
];

function createJobView() {
  const heading = createElement("div");
  const figures = createElement("div", { class: "figures" });
  const slotTime = createElement("div", { id: "slot-time" });
  const graph = createStageGraph();
  const timeline = createTimeline();
  const decisions = createTable("decisions", DECISION_COLUMNS);
  const stages = createTable("stages", STAGE_COLUMNS);
  return {
    elements: [
      heading,
      figures,
      graph.element,
      timeline.element,
      createSection("Billed slot time", slotTime),
      createSection("Decisions", decisions.element),
      createSection("Stage sizes and skew", stages.element),
    ],
    showJob(job) {
      document.title = `${job.name}: ${job.state} · Spotline`;
      setChildren(heading, [
        createElement("h1", {}, job.name, " ", createStateBadge(job.state)),
        createElement(
          "p",
          { class: "muted" },
          `job ${job.job_id} · submitted ${formatTime(job.submitted_epoch_seconds)} · ` +
            `policy ${job.policy} · output ${job.output_uri}`,
        ),
        ...createAlerts(job),
      ]);
      setChildren(figures, createJobFigures(job));
      setChildren(slotTime, createSlotTimeBar(job));
      graph.setStages(listUsedStages(job));
      timeline.setSamples(job.timeline);
      decisions.setItems(job.decisions);
      stages.setItems(listUsedStages(job));
    },
    destroyView: timeline.destroyCharts,
  };
}
