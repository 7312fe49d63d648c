const [main, status, funds, found, login, search, reports, trouble] =
  ["main", "#status", "#funds", "#found", "#login", "#search", "nav", "#trouble"].map((name) => document.querySelector(name));

// A link may bring the token in its fragment, which is never sent. It must not stay in the address bar.
function fragment() {
  const params = new URLSearchParams(location.hash.slice(1));
  if (params.has("token")) {
    sessionStorage.token = params.get("token");
    params.delete("token");
    history.replaceState(null, "", params.size ? "#" + params : location.pathname);
  }
  login.hidden = Boolean(sessionStorage.token);
  search.hidden = reports.hidden = !login.hidden;
  return params;
}

function warn(text) {
  trouble.textContent = text;
  trouble.hidden = !text;
  main.classList.toggle("stale", Boolean(text));
}

// load returns nothing if there is no good token, and otherwise the server's HTML or what went wrong.
async function load(path, patience) {
  const token = sessionStorage.token;
  if (!token) return;
  try {
    const answer = await fetch(path, { headers: { Authorization: "Bearer " + token }, signal: AbortSignal.timeout(patience) });
    const text = await answer.text();
    if (token !== sessionStorage.token) return;
    if (answer.status !== 401 && answer.status !== 403) return answer.ok ? { html: text } : { problem: text };
    sessionStorage.removeItem("token");
    fragment();
    for (const part of main.children) part.replaceChildren();
    warn("The node refused that token.");
  } catch {
    return { problem: "This machine does not answer. What is shown is out of date." };
  }
}

// The server has escaped the HTML. Replacing it must not lose the keyboard's place.
function show(part, html) {
  const focused = part.contains(document.activeElement) && document.activeElement.hash;
  part.innerHTML = html;
  [...part.querySelectorAll("a")].find((link) => link.hash === focused)?.focus({ preventScroll: true });
}

function say(part, className, textContent) {
  part.replaceChildren(Object.assign(document.createElement("p"), { className, textContent }));
}

const hasSelection = (part) => !getSelection().isCollapsed && getSelection().containsNode(part, true);

async function refreshStatus() {
  const settlement = fragment().get("settlement") ?? "";
  const answer = await load("status?" + new URLSearchParams({ settlement }), 10000);
  if (!answer) return;
  warn(answer.problem ?? "");
  if (answer.html && !hasSelection(status)) show(status, answer.html);
}

async function refreshFunds() {
  const answer = await load("funds", 10000);
  if (answer?.problem) say(funds, "problem", answer.problem);
  if (answer?.html && !hasSelection(funds)) show(funds, answer.html);
}

// askedFor returns the path of the search or the report that the address names.
function askedFor() {
  const params = fragment();
  if (params.get("q")) return "search?" + new URLSearchParams({ q: params.get("q") });
  if (params.get("days")) return "report?" + new URLSearchParams({ days: params.get("days") });
}

async function refreshFound() {
  const path = askedFor();
  search.elements.q.value = fragment().get("q");
  if (!path || !sessionStorage.token) return found.replaceChildren();
  say(found, "quiet", "Reading…");
  const answer = await load(path, 130000);
  if (path !== askedFor()) return;
  if (answer?.problem) say(found, "problem", answer.problem);
  if (answer?.html) show(found, answer.html);
}

// Tokens and ids are printable ASCII, and a paste may bring invisible characters.
const pasted = (form) => form.querySelector("input").value.replace(/[^!-~]/g, "");

const refreshAll = () => Promise.all([refreshStatus(), refreshFunds(), refreshFound()]);

login.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = pasted(login);
  login.reset();
  refreshAll();
});
search.addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", "#" + new URLSearchParams({ q: pasted(search) }));
  refreshFound();
});
addEventListener("hashchange", () => {
  if (askedFor()) scrollTo(0, 0);
  refreshAll();
});

async function poll(refresh, gap) {
  if (!document.hidden) await refresh();
  setTimeout(poll, gap, refresh, gap);
}

refreshFound();
poll(refreshStatus, 1000);
poll(refreshFunds, 5000);
