// The view of the cluster and its jobs.

const STATE_RANKS = { stalled: 0, running: 1, committing: 1 };

/** Stalled jobs come first, then other active ones, each by descending submission time. */
function compareJobs(left, right) {
  return (STATE_RANKS[left.state] ?? 2) - (STATE_RANKS[right.state] ?? 2) || right.submitted_epoch_seconds - left.submitted_epoch_seconds;
}

const JOB_LINK_COLUMN = {
  heading: "Job",
  getContent: (job) => createElement("a", { href: `#job/${job.job_id}` }, job.job_id),
  style: "label",
};

const JOB_NAME_COLUMN = {
  heading: "Name",
  getContent: (job) => createElement("span", { class: "name", title: job.name }, job.name),
  getSortKey: (job) => job.name,
};

function createVerdictColumn(heading, evaluateTarget) {
  const getContent = (job) => {
    const { status, style } = evaluateTarget(job);
    return style && createElement("span", { class: `verdict ${style}` }, status);
  };
  return { heading, getContent, getSortKey: (job) => evaluateTarget(job).status };
}

const JOB_COLUMNS = [
  JOB_LINK_COLUMN,
  {
    heading: "State",
    getContent: (job) => [createStateBadge(job), job.state === "stalled" && createElement("div", { class: "muted" }, job.stall_reason)],
    getSortKey: (job) => job.state,
  },
  JOB_NAME_COLUMN,
  createNumberColumn("Priority", (job) => job.priority, formatCount),
  createNumberColumn("Submitted", (job) => job.submitted_epoch_seconds, formatTime),
  createNumberColumn("Wall time", (job) => job.wall_seconds, formatDuration),
  createNumberColumn("Forecast", (job) => findCurrentForecast(job)?.wall_seconds, formatDuration),
  createVerdictColumn("Deadline", evaluateDeadline),
  createVerdictColumn("Bill limit", evaluateBillLimit),
  createNumberColumn("Bill", (job) => job.price_weighted_worker_seconds, (seconds, job) =>
    computeDollars(job) == null ? formatWorkerTime(seconds) : formatDollars(computeDollars(job)),
  ),
  createNumberColumn("Revocations", (job) => job.revocation_count, formatCount),
];

const RETAINED_JOB_COLUMNS = [
  JOB_LINK_COLUMN,
  createTextColumn("State", (job) => job.state + (job.saving ? ", saving" : "")),
  JOB_NAME_COLUMN,
  createNumberColumn("Complete stages", (job) => job.completed_stage_count, formatCount),
  createNumberColumn("Compute", (job) => job.compute_seconds, formatDuration),
  createNumberColumn("In the store", (job) => job.stored_bytes, formatBytes),
  createNumberColumn("Expires", (job) => job.expiry_epoch_seconds, formatTime),
];

const POOL_COLUMNS = [
  createTextColumn("Pool", (pool) => pool.pool),
  createTextColumn("Kind", (pool) => (pool.on_demand ? "on-demand" : "spot")),
  createNumberColumn("Price", (pool) => pool.price, formatRatio),
  createNumberColumn("Workers", (pool) => pool.worker_count, formatCount),
  createNumberColumn("Starting", (pool) => pool.starting_count, formatCount),
  createNumberColumn("Target", (pool) => pool.target_count, formatCount),
  createTextColumn("Launch error", (pool) => pool.launch_error),
];

const RELEASE_COLUMN = createTextColumn("Release", (process) => process.release?.name ?? "");

const COORDINATOR_COLUMNS = [
  createTextColumn("Coordinator", (member) => member.coordinator_id),
  createTextColumn("Address", (member) => member.api_address),
  RELEASE_COLUMN,
  createTextColumn("Role", (member) => member.role),
];

const REFUSED_PROCESS_COLUMNS = [
  createTextColumn("Process", (process) => process.role),
  createTextColumn("Address", (process) => process.address),
  RELEASE_COLUMN,
];

function formatWorkerState(worker) {
  if (worker.quarantine_reason) return `quarantined: ${worker.quarantine_reason.split("\n")[0]}`;
  return worker.draining ? "draining" : "up";
}

const WORKER_COLUMNS = [
  createTextColumn("Worker", (worker) => worker.worker_id, "label"),
  createTextColumn("Address", (worker) => worker.address, "label"),
  createTextColumn("Pool", (worker) => worker.pool),
  createNumberColumn("Tasks", (worker) => worker.running_task_count, (count, worker) => `${count} / ${worker.slot_count}`),
  createNumberColumn("Stored", (worker) => worker.stored_bytes, formatBytes),
  createNumberColumn("Age", (worker) => worker.age_seconds, formatDuration),
  RELEASE_COLUMN,
  createTextColumn("State", formatWorkerState),
];

function createClusterFigures(cluster, hasActiveJob) {
  const sumWorkers = (field) => computeSum(cluster.workers, (worker) => Number(worker[field]));
  const quarantinedCount = cluster.workers.filter((worker) => worker.quarantine_reason).length;
  return [
    createFigure(
      "Workers",
      formatCount(cluster.workers.length),
      `${formatCount(sumWorkers("draining"))} draining, ${formatCount(quarantinedCount)} quarantined` +
        (hasActiveJob ? `; the jobs have work for ${formatCount(cluster.usable_worker_count)}` : ""),
    ),
    createFigure("Running tasks", formatCount(sumWorkers("running_task_count")), `${formatCount(sumWorkers("slot_count"))} slots`),
    createFigure("On workers' disks", formatBytes(sumWorkers("stored_bytes")), "including copies"),
    createFigure("Store", cluster.store_reachable ? "reachable" : "unreachable", cluster.store_uri, cluster.store_reachable ? "" : "target bad"),
  ];
}

function createClusterView() {
  const figures = createElement("div", { class: "figures" });
  const fleetPlan = createElement("p", { id: "fleet-plan" });
  const getJobId = (job) => job.job_id;
  const jobs = createTable("jobs", JOB_COLUMNS, { emptyText: "There are no jobs.", getKey: getJobId, filterLabel: "Filter jobs" });
  const jobsError = createElement("div", { id: "jobs-error" });
  const retainedJobs = createOptionalTable("Retained data, for --resume", "retained", RETAINED_JOB_COLUMNS, { getKey: getJobId });
  const retainedError = createElement("div", { id: "retained-error" });
  const pools = createOptionalTable("Fleet controller", "pools", POOL_COLUMNS, { getKey: (pool) => pool.pool });
  const refusedProcesses = createOptionalTable("Refused for their release", "refused", REFUSED_PROCESS_COLUMNS, { getKey: (process) => process.address });
  const coordinators = createTable("coordinators", COORDINATOR_COLUMNS, { getKey: (member) => member.api_address });
  const workers = createTable("workers", WORKER_COLUMNS, { emptyText: "No worker is registered.", getKey: (worker) => worker.worker_id, filterLabel: "Filter workers" });
  pools.element.append(fleetPlan);
  return {
    elements: [
      createElement("h1", {}, "Cluster"),
      figures,
      jobsError,
      createSection("Jobs", jobs.element),
      refusedProcesses.element,
      pools.element,
      retainedJobs.element,
      retainedError,
      createSection("Coordinators", coordinators.element),
      createSection("Workers", workers.element),
    ],
    async refreshView() {
      const [cluster, jobList, retainedList] = await Promise.all([fetchClusterStatus(), fetchOptionalJson("v1/jobs"), fetchOptionalJson("v1/retained")]);
      setChildren(figures, createClusterFigures(cluster, jobList.body?.jobs.some((job) => !isJobEnded(job))));
      setChildren(fleetPlan, [`Plan: ${cluster.fleet_plan}`]);
      if (jobList.body) jobs.setItems(jobList.body.jobs.sort(compareJobs));
      setChildren(jobsError, [jobList.error && createAlert("notice", `The jobs cannot be listed: ${jobList.error.message}`)]);
      retainedJobs.setItems(retainedList.body?.jobs ?? []);
      setChildren(retainedError, [retainedList.error && createAlert("notice", `The retained data cannot be listed: ${retainedList.error.message}`)]);
      pools.setItems(cluster.pools);
      refusedProcesses.setItems(cluster.refused_processes);
      coordinators.setItems(cluster.coordinators);
      workers.setItems(cluster.workers.sort((left, right) => Number(!left.quarantine_reason) - Number(!right.quarantine_reason)));
      return true;
    },
  };
}
