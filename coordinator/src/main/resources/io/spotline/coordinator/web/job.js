// The view of one JobReport.

const INCIDENT_COLUMNS = [
  createTextColumn("Worker", (worker) => `${worker.worker_id} ${worker.address}`, "label"),
  createTextColumn("Pool", (worker) => worker.pool),
  createNumberColumn("Delayed stages by", (worker) => worker.stage_delay_seconds || null, formatDuration),
  createNumberColumn("Slow requests", (worker) => worker.slow_request_seconds || null, (seconds, worker) =>
    `${formatCount(worker.slow_request_count)}, ${formatDuration(seconds)}`,
  ),
  createNumberColumn("Unreachable", (worker) => worker.unreachable_report_count || null, formatCount),
  createTextColumn("Last quarantine", (worker) => (worker.verdict_count > 0 ? `at ${formatDuration(worker.verdict_seconds)}: ${worker.verdict}` : ""), "exact"),
];

const FAILED_BRANCH_COLUMNS = [
  createTextColumn("Branch", (failure) => failure.branch_name, "label"),
  createTextColumn("Stage", (failure) => failure.stage_name),
  createTextColumn("Input", (failure) => failure.input, "exact"),
  { heading: "Cause", getContent: (failure) => [failure.message, createStackTrace(failure.stack_trace)], style: "exact" },
];

// JSON has 64-bit counters as strings.
const COUNTER_COLUMNS = [
  createTextColumn("Counter", ([name]) => name, "exact"),
  createNumberColumn("Value", ([, value]) => BigInt(value), formatCount),
];

/** `origin` is empty, or says that the job was simulated or time-scaled, or that the page is a snapshot. */
function createJobHeading(job, origin) {
  const fields = [
    `job ${job.job_id}`,
    `submitted ${formatTime(job.submitted_epoch_seconds)}`,
    `policy ${job.policy}`,
    job.priority !== 0 && `priority ${job.priority}`,
    `output ${job.output_uri}`,
  ];
  return [
    createElement("h1", {}, job.name, " ", createStateBadge(job), " ", origin && createElement("span", { id: "origin", class: "state stalled" }, origin)),
    createElement("p", { class: "muted" }, fields.filter(Boolean).join(" · ")),
    createAlerts(job),
  ];
}

function createJobView(origin = "") {
  const heading = createElement("div");
  const figures = createElement("div", { class: "figures job" });
  const timeCauses = createElement("div", { id: "time-causes" });
  const billCauses = createElement("div", { id: "bill-causes" });
  const stageBars = createElement("div", { class: "stage-timeline" });
  const stageDetails = createElement("div", { id: "stage-details" });
  const timeline = createTimeline();
  const graph = createStageGraph();
  const decisions = createDecisionTable();
  const stageTable = createTable("stages", STAGE_COLUMNS, { emptyText: "The report has no stages.", getKey: (stage) => stage.stage_index });
  const failedBranches = createOptionalTable("Failed branches", "failed-branches", FAILED_BRANCH_COLUMNS, { getKey: (failure) => failure.branch_name });
  const counters = createOptionalTable("Counters", "counters", COUNTER_COLUMNS, { getKey: ([name]) => name });
  const incidents = createOptionalTable("Slow, unreachable or quarantined workers", "incidents", INCIDENT_COLUMNS, { getKey: (worker) => worker.worker_id });
  const element = createElement(
    "div",
    {},
    heading,
    figures,
    failedBranches.element,
    createElement("div", { class: "columns" }, createSection("Where the time went", timeCauses), createSection("Where the money went", billCauses)),
    createSection("Timeline", stageBars, timeline.element),
    createSection("Stages and protection", graph.element, stageDetails),
    createSection("Stages", stageTable.element),
    createSection("Decisions", decisions.element),
    counters.element,
    incidents.element,
  );
  let stages = [];
  let wallSeconds = 0;
  let selectedIndex = -1;

  function drawSelection() {
    graph.setStages(stages, selectedIndex);
    setChildren(stageBars, createStageBars(stages, wallSeconds, selectedIndex));
    setChildren(stageDetails, createStageDetails(stages.find((stage) => stage.stage_index === selectedIndex)));
  }

  function selectStage(event) {
    const node = event.target.closest("[data-index]");
    if (node && (event.type === "click" || event.key === "Enter")) {
      selectedIndex = Number(node.dataset.index);
      drawSelection();
      stageDetails.scrollIntoView({ block: "nearest" });
    }
  }

  element.addEventListener("click", selectStage);
  graph.element.addEventListener("keydown", selectStage);
  return {
    elements: [element],
    showJob(job) {
      stages = listStages(job);
      wallSeconds = Math.max(job.wall_seconds, ...stages.map(({ interval }) => interval?.end ?? 0)) || 1;
      document.title = `${job.name}: ${formatOutcome(job)} · Spotline`;
      setChildren(heading, createJobHeading(job, origin));
      setChildren(figures, createJobFigures(job, stages));
      setChildren(timeCauses, [createTimeChart(job), createTimeFindings(job, stages)]);
      setChildren(billCauses, [createBillChart(job), createBillFindings(job, stages)]);
      drawSelection();
      timeline.setSamples(job.timeline, wallSeconds);
      failedBranches.setItems(job.failed_branches ?? []);
      decisions.setItems(job.decisions);
      stageTable.setItems(stages);
      counters.setItems(Object.entries(job.counters).sort(([left], [right]) => compareSortKeys(left, right)));
      incidents.setItems(job.breakdown?.workers ?? []);
    },
    destroyView: timeline.destroyCharts,
  };
}
