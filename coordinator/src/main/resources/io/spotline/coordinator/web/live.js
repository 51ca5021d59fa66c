// The entry point of the coordinators' page. The token stays in the tab's session storage and is
// sent only in the Authorization header. The URL's fragment selects the view.

const TOKEN_KEY = "spotline-token";
const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10000;

const main = document.querySelector("main");
const connectionStatus = document.getElementById("connection");
let currentView = null;

class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, "Spotline-Forward": "true" },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.message);
  return body;
}

// A view has `elements`, and optionally `destroyView` and `refreshView`, which returns whether to poll again.

function createLoginView(message) {
  const input = createElement("input", { id: "token", type: "password", required: "", pattern: "\\s*[!-~]+\\s*", autofocus: "" });
  const form = createElement(
    "form",
    {},
    createElement("p", {}, "The token is in the file api-token of the cluster's credentials directory."),
    createElement("label", {}, "API token ", input),
    createElement("button", {}, "Sign in"),
    message && createElement("div", { class: "alert failure" }, message),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_KEY, input.value.trim());
    showSelectedView();
  });
  return { elements: [createSection("Sign in", form)] };
}

const JOB_COLUMNS = [
  ["Job", (job) => createElement("a", { href: `#job/${job.job_id}` }, job.job_id)],
  ["Name", (job) => job.name],
  ["State", (job) => [createStateBadge(job.state), " ", createElement("mark", {}, [job.stall_reason, ...getWarnings(job)].filter(Boolean).join("; "))]],
  ["Submitted", (job) => formatTime(job.submitted_epoch_seconds)],
  ["Wall time", (job) => formatDuration(job.wall_seconds), "number"],
  ["Forecast", (job) => (job.forecast && !isJobEnded(job) ? formatDuration(job.forecast.wall_seconds) : ""), "number"],
  ["Bill", (job) => formatWorkerTime(job.price_weighted_worker_seconds), "number"],
  ["Revocations", (job) => formatCount(job.revocation_count), "number"],
];

const COORDINATOR_COLUMNS = [
  ["Coordinator", (member) => member.coordinator_id],
  ["Address", (member) => member.api_address],
  ["Role", (member) => member.role],
];

const WORKER_COLUMNS = [
  ["Worker", (worker) => worker.worker_id],
  ["Address", (worker) => worker.address],
  ["Pool", (worker) => worker.pool],
  ["Tasks", (worker) => `${worker.running_task_count} / ${worker.slot_count}`, "number"],
  ["Stored", (worker) => formatBytes(worker.stored_bytes), "number"],
  ["Age", (worker) => formatDuration(worker.age_seconds), "number"],
  ["State", (worker) => (worker.draining ? "draining" : "up")],
];

function createClusterFigures(cluster) {
  const sumWorkers = (field) => cluster.workers.reduce((sum, worker) => sum + Number(worker[field]), 0);
  return [
    createFigure(
      "Workers",
      formatCount(cluster.workers.length),
      `${formatCount(sumWorkers("draining"))} draining; the jobs can use ${formatCount(cluster.usable_worker_count)}`,
    ),
    createFigure("Running tasks", formatCount(sumWorkers("running_task_count")), `${formatCount(sumWorkers("slot_count"))} slots`),
    createFigure("On workers' disks", formatBytes(sumWorkers("stored_bytes")), "including copies"),
    createFigure("Store", cluster.store_reachable ? "reachable" : "unreachable", cluster.store_uri),
  ];
}

function createClusterView() {
  const figures = createElement("div", { class: "figures" });
  const jobs = createTable("jobs", JOB_COLUMNS);
  const coordinators = createTable("coordinators", COORDINATOR_COLUMNS);
  const workers = createTable("workers", WORKER_COLUMNS);
  return {
    elements: [
      createElement("h1", {}, "Cluster"),
      figures,
      createSection("Jobs", jobs.element),
      createSection("Coordinators", coordinators.element),
      createSection("Workers", workers.element),
    ],
    async refreshView() {
      const [cluster, jobList] = await Promise.all([fetchJson("v1/cluster"), fetchJson("v1/jobs")]);
      setChildren(figures, createClusterFigures(cluster));
      jobs.setItems(jobList.jobs.reverse());
      coordinators.setItems(cluster.coordinators);
      workers.setItems(cluster.workers);
      return true;
    },
  };
}

function createLiveJobView(jobId) {
  const view = createJobView();
  const log = createTable("log", [
    ["Time", (entry) => formatTime(entry.epoch_seconds), "number"],
    ["Event", (entry) => entry.message],
  ]);
  return {
    elements: [...view.elements, createSection("Log, newest first", log.element)],
    destroyView: view.destroyView,
    async refreshView() {
      const job = await fetchJson(`v1/jobs/${jobId}`);
      view.showJob(job);
      log.setItems((await fetchJson(`v1/jobs/${jobId}/logs`)).entries.reverse());
      return !isJobEnded(job);
    },
  };
}

async function pollView(view) {
  if (view !== currentView) return;
  try {
    const continuesPolling = await view.refreshView();
    connectionStatus.textContent = "";
    if (!continuesPolling) return;
  } catch (error) {
    if (view !== currentView) return;
    if (error.status === 401) {
      sessionStorage.removeItem(TOKEN_KEY);
      showView(createLoginView("The token was rejected."));
      return;
    }
    if (error.status === 404) {
      showView({ elements: [createElement("div", { class: "alert failure" }, error.message)] });
      return;
    }
    connectionStatus.textContent = `Not current (${error.message}); retrying. Every coordinator serves this page.`;
  }
  setTimeout(pollView, POLL_INTERVAL_MILLIS, view);
}

function showView(view) {
  currentView?.destroyView?.();
  currentView = view;
  document.title = "Spotline";
  connectionStatus.textContent = "";
  main.replaceChildren(...view.elements);
  if (view.refreshView) pollView(view);
}

function showSelectedView() {
  const jobId = location.hash.match(/^#job\/(\w+)$/)?.[1];
  if (!sessionStorage.getItem(TOKEN_KEY)) showView(createLoginView(null));
  else showView(jobId ? createLiveJobView(jobId) : createClusterView());
}

addEventListener("hashchange", showSelectedView);
showSelectedView();
