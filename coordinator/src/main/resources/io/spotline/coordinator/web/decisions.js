// The policy's decisions, each as one sentence with its reason.

function formatRevocationRates(inputs) {
  const rate = inputs.unannounced_revocations_per_worker_hour + inputs.announced_revocations_per_worker_hour;
  return `${formatNumber(rate)} revocations per worker-hour and ${formatNumber(inputs.bursts_per_hour)} bursts per hour`;
}

function explainCheckpoint({ description, inputs }) {
  const work = formatDuration(inputs.protected_work_seconds);
  if (description.startsWith("suspend")) {
    return `; the rest of the upload would take ${formatDuration(inputs.upload_seconds)} to protect ${work} of work`;
  }
  return `, because a loss would repeat ${work} of work, at ${formatRevocationRates(inputs)}`;
}

function explainCopies({ inputs, expected_gain_seconds: gainSeconds }) {
  const loss = formatDuration(inputs.unprotected_loss_seconds);
  if (inputs.copy_count > 1) {
    const gain = gainSeconds >= 0.001 ? `, of which this saves ${formatDuration(gainSeconds)}` : "";
    return `, because losses would otherwise cost an expected ${loss}${gain}`;
  }
  return `, because losses cost an expected ${loss}, and a copy, at ${formatDuration(inputs.seconds_per_copy)}, does not pay or does not fit on the disks`;
}

function explainStoreCopies({ inputs }) {
  return `, because a file of ${formatBytes(inputs.file_bytes)} holds ${formatDuration(inputs.file_work_seconds)} of work that a burst could destroy`;
}

function explainLayout({ inputs }) {
  return inputs.saved_request_count > 0
    ? `, because that saves its readers ${formatCountedNoun(Math.round(inputs.saved_request_count), "request")}`
    : ", because parity survives a burst with fewer bytes than copies";
}

function explainFleetPlan({ inputs }) {
  return `; the jobs can use ${formatCountedNoun(inputs.usable_worker_count, "worker")}, at a mean price of ${formatRatio(inputs.mean_price)}`;
}

/** Each function applies to the decisions that have this input. The others state their own reason. */
const EXPLAINERS_BY_INPUT_NAME = {
  protected_work_seconds: explainCheckpoint,
  unprotected_loss_seconds: explainCopies,
  file_work_seconds: explainStoreCopies,
  saved_request_count: explainLayout,
  steady_worker_count: explainFleetPlan,
};

function describeDecision(decision) {
  const explain = Object.entries(EXPLAINERS_BY_INPUT_NAME).find(([name]) => name in decision.inputs)?.[1];
  const { description } = decision;
  return `${description.charAt(0).toUpperCase()}${description.slice(1)}${explain?.(decision) ?? ""}.`;
}

function createDecisionInputs({ inputs }) {
  const lines = Object.keys(inputs)
    .sort()
    .map((name) => `${name} ${(name.endsWith("_bytes") ? formatBytes : formatNumber)(inputs[name])}`);
  return lines.length > 0 && createElement("details", {}, createElement("summary", {}, "inputs"), createElement("pre", {}, lines.join("\n")));
}

function createDecisionTable() {
  const columns = [
    createNumberColumn("Time", (decision) => decision.time_seconds, formatDuration),
    createTextColumn("Kind", (decision) => decision.kind, "label"),
    createTextColumn("Stages", (decision) => decision.stage_indexes.join(", ")),
    { heading: "Decision and reason", getContent: describeDecision },
    { heading: "", getContent: createDecisionInputs, style: "muted label" },
  ];
  return createTable("decisions", columns, {
    emptyText: "The policy has made no decisions.",
    getKey: (decision) => `${decision.time_seconds} ${decision.description}`,
    filterLabel: "Filter decisions",
  });
}
