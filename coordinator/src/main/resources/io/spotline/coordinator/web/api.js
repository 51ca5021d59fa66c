// Requests to the page's own coordinator. The token stays in the tab's session storage and is sent
// only in the Authorization header.

const TOKEN_KEY = "spotline-token";
const REQUEST_TIMEOUT_MILLIS = 10000;

/** From the latest ClusterStatus. */
let coordinatorAddresses = [];

class ApiError extends Error {
  constructor(status, { code, message }) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

class ConnectionError extends Error {}

async function fetchJson(path) {
  let response;
  let body;
  try {
    response = await fetch(path, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, "Spotline-Forward": "true" },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    body = await response.json();
  } catch (error) {
    throw new ConnectionError(error.message);
  }
  if (!response.ok) throw new ApiError(response.status, body);
  return body;
}

async function fetchClusterStatus() {
  const cluster = await fetchJson("v1/cluster");
  coordinatorAddresses = cluster.coordinators.map((member) => member.api_address);
  return cluster;
}

/**
 * Returns `{ body }`, or `{ error }` if the leader answers that it cannot serve `path` now, as
 * without the store. A view then shows its other data.
 */
async function fetchOptionalJson(path) {
  try {
    return { body: await fetchJson(path) };
  } catch (error) {
    if (error.status !== 503 || error.code === "not_leader") throw error;
    return { error };
  }
}

function createCoordinatorLinks() {
  const links = coordinatorAddresses
    .filter((address) => address !== location.host)
    .map((address) => [" ", createElement("a", { href: `${location.protocol}//${address}/${location.hash}` }, address)]);
  return links.length > 0 && [" Other coordinators serve this page too:", links];
}

/** Returns the content of a message about `error`, which `fetchJson` or a view has thrown. */
function explainError(error) {
  if (error instanceof ConnectionError) return [`The coordinator at ${location.host} does not answer.`, createCoordinatorLinks()];
  if (error.code !== "not_leader") return [error.message];
  const count = coordinatorAddresses.length;
  const quorum = count > 0 ? `${Math.floor(count / 2) + 1} of the ${count}` : "a majority of the";
  return [
    "This coordinator reaches no leader. An election takes seconds. If this lasts, the quorum is lost: " +
      `nothing is scheduled until ${quorum} coordinators run and reach each other. Jobs then continue.`,
    createCoordinatorLinks(),
  ];
}
