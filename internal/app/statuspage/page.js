const [main, form, trouble] = ["main", "form", "#trouble"].map((name) => document.querySelector(name));

// A link may bring the token in its fragment, which is never sent. It must not stay in the address bar.
function fragment() {
  const params = new URLSearchParams(location.hash.slice(1));
  if (params.has("token")) {
    sessionStorage.token = params.get("token");
    params.delete("token");
    history.replaceState(null, "", params.size ? "#" + params : location.pathname);
  }
  return params;
}

function warn(text) {
  trouble.textContent = text;
  trouble.hidden = !text;
  main.classList.toggle("stale", Boolean(text));
}

async function refresh() {
  const query = fragment();
  form.hidden = Boolean(sessionStorage.token);
  if (!sessionStorage.token) return;
  try {
    const headers = { Authorization: "Bearer " + sessionStorage.token };
    const answer = await fetch("status?" + query, { headers, signal: AbortSignal.timeout(10000) });
    const text = await answer.text();
    if (answer.status === 401 || answer.status === 403) {
      sessionStorage.removeItem("token");
      form.hidden = false;
      main.replaceChildren();
      return warn("The node refused that token.");
    }
    warn(answer.ok ? "" : text);
    // The server has escaped it. Replacing it would undo a selection, or lose the keyboard's place.
    if (answer.ok && getSelection().isCollapsed) {
      const focused = document.activeElement.hash;
      main.innerHTML = text;
      [...main.querySelectorAll("a")].find((link) => link.hash === focused)?.focus({ preventScroll: true });
    }
  } catch {
    warn("This machine does not answer. What is shown is out of date.");
  }
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  // A token is printable ASCII, and a header cannot hold the invisible characters that a paste may bring.
  sessionStorage.token = form.querySelector("input").value.replace(/[^!-~]/g, "");
  form.reset();
  refresh();
});
addEventListener("hashchange", refresh);

(async function poll() {
  if (!document.hidden) await refresh();
  setTimeout(poll, 1000);
})();
