// The entry point of the coordinators' page. The URL's fragment selects the view. A view has
// `elements`, and optionally `destroyView` and `refreshView`, which returns whether to poll again.

const POLL_INTERVAL_MILLIS = 2000;
/** Data of this age is marked as stale, even if no request has failed yet. */
const MAX_AGE_MILLIS = 8000;

const main = document.querySelector("main");
const connectionStatus = document.getElementById("connection");
const signOutButton = createElement("button", { id: "sign-out" }, "Sign out");
const scrollPositionsByHash = new Map();
/** Kept while another view is shown, with its filters and sort orders. */
let clusterView = null;
/** The shown view, its fragment, and the state of its polling. */
let currentPage = null;

function createLoginView(message) {
  const input = createElement("input", { id: "token", type: "password", required: "", pattern: "\\s*[!-~]+\\s*" });
  const form = createElement(
    "form",
    {},
    createElement("p", {}, "The token is in the file api-token of the cluster's credentials directory."),
    createElement("label", {}, "API token ", input),
    createElement("button", {}, "Sign in"),
    message && createAlert("failure", message),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_KEY, input.value.trim());
    showSelectedView();
  });
  return { elements: [createSection("Sign in", form)] };
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  clusterView = null;
  showView(createLoginView(message));
}

function drawConnectionStatus() {
  const { view, error, isPolling } = currentPage;
  const ageMillis = Date.now() - view.updateMillis;
  const isStale = Boolean(error) || (isPolling && ageMillis > MAX_AGE_MILLIS);
  main.classList.toggle("stale", isStale);
  const age = view.updateMillis ? `This data is ${formatDuration(Math.ceil(ageMillis / 1000))} old. ` : "There is no data yet. ";
  setChildren(connectionStatus, isStale ? [age, error ? explainError(error) : "Waiting for the coordinator."] : []);
}

function listScrolledElements() {
  return [document.scrollingElement, ...main.querySelectorAll(".scroll")];
}

function restoreScrollPositions(page) {
  const positions = scrollPositionsByHash.get(page.hash) ?? [];
  listScrolledElements().forEach((element, index) => (element.scrollTop = positions[index] ?? 0));
}

async function pollView(page) {
  if (page !== currentPage) return;
  const { view } = page;
  try {
    page.isPolling = await view.refreshView();
    page.error = null;
    if (page === currentPage && !view.updateMillis) restoreScrollPositions(page);
    view.updateMillis = Date.now();
  } catch (error) {
    page.error = error;
  }
  if (page !== currentPage) return;
  if (page.error?.status === 401) return signOut("The token was rejected.");
  if (page.error?.status === 404) return showView({ elements: [createAlert("failure", page.error.message)] });
  drawConnectionStatus();
  if (page.isPolling) setTimeout(pollView, POLL_INTERVAL_MILLIS, page);
}

function showView(view) {
  if (currentPage?.view.updateMillis) {
    scrollPositionsByHash.set(currentPage.hash, listScrolledElements().map((element) => element.scrollTop));
  }
  currentPage?.view.destroyView?.();
  currentPage = { view, hash: location.hash, error: null, isPolling: Boolean(view.refreshView) };
  document.title = "Spotline";
  signOutButton.hidden = !sessionStorage.getItem(TOKEN_KEY);
  main.replaceChildren(...view.elements);
  document.getElementById("token")?.focus();
  restoreScrollPositions(currentPage);
  drawConnectionStatus();
  if (currentPage.isPolling) pollView(currentPage);
}

function showSelectedView() {
  const jobId = location.hash.match(/^#job\/(\w+)$/)?.[1];
  if (!sessionStorage.getItem(TOKEN_KEY)) showView(createLoginView(null));
  else showView(jobId ? createLiveJobView(jobId) : (clusterView ??= createClusterView()));
}

history.scrollRestoration = "manual";
connectionStatus.after(signOutButton);
signOutButton.addEventListener("click", () => signOut(null));
addEventListener("hashchange", showSelectedView);
showSelectedView();
setInterval(drawConnectionStatus, 1000);
