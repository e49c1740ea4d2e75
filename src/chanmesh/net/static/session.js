// Signs in and out, polls the server, and decides when the shown state is stale.

import { findElement, renderContent, updateLayout } from "./dom.js";
import { formatTime } from "./format.js";
import { clearNotices, showNotice } from "./notices.js";

const POLL_INTERVAL_MS = 1000;
const MAX_STATE_AGE_MS = 7000;
const AGE_CHECK_INTERVAL_MS = 250;

class Session {
  #page;
  #state = null;
  #requestedAt = 0;
  #failure = "";
  #isStale = false;
  #pendingWrites = new Set();
  #lastWrite = Promise.resolve();
  #isClosed = false;
  #pollNumber = 0;

  constructor(page, credentials) {
    this.#page = page;
    this.client = page.createClient(credentials);
  }

  close() {
    this.#isClosed = true;
  }

  async refreshState() {
    const [pollNumber, requestedAt] = [++this.#pollNumber, Date.now()];
    const isCurrent = () => pollNumber === this.#pollNumber && !this.#isClosed;
    try {
      const state = await this.#page.loadState(this.client, this.#state);
      if (!isCurrent()) return;
      const hasChanged = state !== this.#state;
      [this.#state, this.#requestedAt, this.#failure] = [state, requestedAt, ""];
      this.checkFreshness(hasChanged);
    } catch (error) {
      if (!isCurrent()) return;
      if (error.status === 401) return this.#page.handleRefusal();
      this.#failure = error.message;
      this.checkFreshness();
    } finally {
      setTimeout(() => isCurrent() && this.refreshState(), POLL_INTERVAL_MS);
    }
  }

  // The age also covers a slow download and a suspended computer, where no request fails.
  checkFreshness(needsRender = false) {
    const wasStale = this.#isStale;
    const isOld = this.#state !== null && Date.now() - this.#requestedAt > MAX_STATE_AGE_MS;
    this.#isStale = Boolean(this.#failure) || isOld;
    const since = this.#state ? ` since ${formatTime(this.#requestedAt / 1000)}` : "";
    const message = `No answer from the ${this.#page.serverName}${since}: ${this.#failure || "waiting for a reply"}.`;
    updateLayout(() => {
      renderContent("error", this.#isStale && message);
      findElement("main").classList.toggle("stale", this.#isStale);
    });
    if (needsRender || wasStale !== this.#isStale) this.renderState();
  }

  renderState() {
    if (!this.#state) return;
    updateLayout(() => this.#page.renderState(this.#state, this.#isStale, this));
    findElement("main").hidden = false;
  }

  // Run the writes in order, and drop one that is already pending.
  // `write(client)` resolves to a message, or to null if the user cancelled.
  runWrite(description, write) {
    if (this.#pendingWrites.has(description)) return this.#lastWrite;
    this.#pendingWrites.add(description);
    document.body.ariaBusy = "true";
    return (this.#lastWrite = this.#lastWrite.then(() => this.#sendWrite(description, write)));
  }

  async #sendWrite(description, write) {
    try {
      const message = !this.#isClosed && (await write(this.client));
      if (message && !this.#isClosed) showNotice(`${description}: ${message}.`, false);
    } catch (error) {
      const outcome = error.isRefusal ? "was refused" : "is not confirmed";
      if (!this.#isClosed) showNotice(`${description} ${outcome}: ${error.message}.`, true);
    }
    this.#pendingWrites.delete(description);
    if (!this.#pendingWrites.size) document.body.ariaBusy = null;
    if (!this.#isClosed) this.refreshState();
  }
}

// `page` has `serverName`, `createClient(credentials)`, `renderState(state, isStale, session)` and
// `loadState(client, previous)`, which may resolve to `previous` if nothing has changed.
// The credentials are the fields of the form #sign-in.
export function startPage(page) {
  const form = findElement("#sign-in");
  const fieldNames = [...new FormData(form).keys()];
  let session = null;

  function setCredentials(credentials) {
    session?.close();
    sessionStorage.setItem("credentials", JSON.stringify(credentials));
    for (const element of document.querySelectorAll("[data-rendered]")) element.replaceChildren();
    for (const each of document.forms) each.reset();
    clearNotices();
    renderContent("error");
    form.hidden = Boolean(credentials);
    findElement("#toolbar").hidden = !credentials;
    findElement("#search").value = "";
    findElement("main").hidden = true;
    session = credentials && new Session({ ...page, handleRefusal }, credentials);
    session?.refreshState();
  }

  function handleRefusal() {
    setCredentials(null);
    renderContent("error", `The ${page.serverName} refused this ${fieldNames.join(" and ")}.`);
  }

  function readCredentials(fields) {
    const entries = fieldNames.map((name) => [name, fields.get(name)?.trim()]);
    return entries.every(([, value]) => value) ? Object.fromEntries(entries) : null;
  }

  // The URL fragment is never sent to a server. It is removed from the address bar at once.
  function loadCredentials() {
    const linked = readCredentials(new URLSearchParams(location.hash.slice(1)));
    history.replaceState(null, "", location.pathname);
    setCredentials(linked ?? JSON.parse(sessionStorage.getItem("credentials")));
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    setCredentials(readCredentials(new FormData(form)));
  });
  findElement("#sign-out").addEventListener("click", () => setCredentials(null));
  findElement("#search").addEventListener("input", () => session?.renderState());
  document.addEventListener("viewchange", () => session?.renderState());
  window.addEventListener("hashchange", loadCredentials);
  setInterval(() => session?.checkFreshness(), AGE_CHECK_INTERVAL_MS);
  loadCredentials();
}
