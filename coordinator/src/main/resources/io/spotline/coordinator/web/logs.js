// The live view of a job: its report, its log, and what its tasks have printed.

const TIME_COLUMN = createNumberColumn("Time", (entry) => entry.epoch_seconds, formatTime);

const TASK_LOG_COLUMNS = [
  TIME_COLUMN,
  createNumberColumn("Stage", (entry) => entry.stage_index, String),
  createNumberColumn("Task", (entry) => entry.partition_index, (index, entry) => `${entry.branch_name} ${index}`.trim()),
  createTextColumn("Source", (entry) => entry.source, "label"),
  { heading: "Line", getContent: (entry) => entry.text, style: "exact" },
];

/** Task logs are in the store, so they are read on request and not polled. */
function createTaskLogSection(jobId) {
  const createIndexInput = (name) => createElement("input", { id: `log-${name}`, name, type: "number", min: 0, placeholder: "all" });
  const form = createElement(
    "form",
    {},
    createElement("label", {}, "Stage ", createIndexInput("stage")),
    createElement("label", {}, "Task ", createIndexInput("task")),
    createElement("button", { id: "load-task-logs" }, "Load"),
  );
  const nextButton = createElement("button", { hidden: "" }, "Load more");
  const errorMessage = createElement("div", { id: "task-log-error" });
  const table = createTable("task-logs", TASK_LOG_COLUMNS, {
    emptyText: "These tasks have printed nothing.",
    getKey: (entry) => `${entry.attempt_id} ${entry.line_number}`,
  });
  let currentQuery = null;

  async function loadPage(query) {
    currentQuery = query;
    nextButton.hidden = true;
    errorMessage.replaceChildren();
    try {
      let page;
      do {
        page = await fetchJson(`v1/jobs/${jobId}/task-logs?${query.parameters}`);
        if (query !== currentQuery) return;
        query.parameters.set("page_token", page.next_page_token);
      } while (page.entries.length === 0 && page.next_page_token);
      query.entries = query.entries.concat(page.entries);
      nextButton.hidden = !page.next_page_token;
    } catch (error) {
      if (query !== currentQuery) return;
      errorMessage.append(createAlert("failure", explainError(error)));
    }
    table.setItems(query.entries);
    table.element.hidden = query.entries.length === 0 && errorMessage.hasChildNodes();
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    loadPage({ parameters: new URLSearchParams([...new FormData(form)].filter(([, value]) => value !== "")), entries: [] });
  });
  nextButton.addEventListener("click", () => loadPage(currentQuery));
  return createSection("Task logs", form, errorMessage, table.element, nextButton);
}

function createLiveJobView(jobId) {
  const view = createJobView();
  const log = createTable("log", [TIME_COLUMN, { heading: "Event", getContent: (entry) => entry.message, style: "exact" }], {
    emptyText: "The log is empty.",
    getKey: (entry) => `${entry.epoch_seconds} ${entry.message}`,
    filterLabel: "Filter events",
  });
  return {
    elements: [...view.elements, createSection("Log, newest first", log.element), createTaskLogSection(jobId)],
    destroyView: view.destroyView,
    async refreshView() {
      if (coordinatorAddresses.length === 0) await fetchClusterStatus();
      const job = await fetchJson(`v1/jobs/${jobId}`);
      const { entries } = await fetchJson(`v1/jobs/${jobId}/logs`);
      if (!view.elements[0].isConnected) return false;
      view.showJob(job);
      log.setItems(entries.reverse());
      return !isJobEnded(job);
    },
  };
}
