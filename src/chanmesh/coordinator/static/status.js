// Polls /v1/status. Every value is written as text, never as markup.
const POLL_INTERVAL_MS = 1000;
const MAX_EPOCH_COUNT = 20;
const MAX_NAME_COUNT = 200;

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
const formatNumber = (value) => value.toLocaleString("en");
const formatTime = (seconds) =>
  new Date(seconds * 1000).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });

function formatNames(names) {
  const hiddenCount = names.length - MAX_NAME_COUNT;
  return names.slice(0, MAX_NAME_COUNT).join(", ") + (hiddenCount > 0 ? ` and ${hiddenCount} more` : "");
}

function describeAttempt({ attempt, is_starting }) {
  if (!attempt) return is_starting ? "None. The leader is waiting for members to reconnect." : "None.";
  const votedCount = attempt.initiator_count - attempt.missing_initiator_count;
  return `Epoch ${attempt.epoch} (${attempt.kind}), open for ${attempt.age_s.toFixed(1)} s. ` +
    `Initiators that have voted: ${formatNumber(votedCount)} of ${formatNumber(attempt.initiator_count)}. ` +
    `Agents still searching: ${formatNumber(attempt.searching_count)}.`;
}

function renderRows(id, rows) {
  const body = getElement(id);
  body.replaceChildren();
  for (const values of rows) {
    const row = body.insertRow();
    for (const value of values) row.insertCell().textContent = value;
  }
  return body.rows;
}

function renderStatus(status) {
  const { attempt, settings } = status;
  const texts = {
    "epoch": status.verdict ? status.epoch : "none",
    "verdict": status.verdict ?? "not decided yet",
    "online": formatNumber(status.online_count),
    "member-count": `of ${formatNumber(status.member_count)}`,
    "waiting": formatNumber(status.waiting_count),
    "held": `${status.deferred_count} deferred, ${status.blocked_count} blocked`,
    "nightly": status.next_nightly_at ? settings.nightly_time : "off",
    "next-nightly": status.next_nightly_at ? settings.timezone : "",
    "attempt": describeAttempt(status),
    "refuted": formatNames(status.refuted),
    "audit": status.audit ? `Audit: ${status.audit.state}.` : "",
    "offline": formatNames(status.offline) || "None.",
  };
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
  getElement("verdict").dataset.verdict = status.verdict;
  getElement("refuted-section").hidden = status.refuted.length === 0;
  const progress = getElement("progress");
  progress.hidden = !attempt;
  if (attempt) {
    progress.max = Math.max(attempt.initiator_count, 1);
    progress.value = attempt.initiator_count - attempt.missing_initiator_count;
  }
  const history = status.history.slice(-MAX_EPOCH_COUNT).reverse();
  const rows = renderRows("history", history.map((summary) => [
    summary.epoch, summary.verdict, summary.kind, formatNumber(summary.initiator_count),
    formatNumber(summary.voter_count), `${summary.duration_s.toFixed(2)} s`,
    formatTime(status.decided_at[summary.epoch]),
  ]));
  history.forEach((summary, index) => { rows[index].cells[1].dataset.verdict = summary.verdict; });
  renderRows("replicas", status.replicas.map((replica) => [
    replica.address, replica.address === status.leader ? "leader" : "follower",
    formatNumber(replica.operator_count),
  ]));
  main.hidden = false;
}

function showError(message) {
  getElement("error").hidden = !message;
  getElement("error").textContent = message;
  main.classList.toggle("stale", Boolean(message));
}

async function refreshStatus() {
  const token = sessionStorage.getItem("token");
  getElement("login").hidden = Boolean(token);
  if (!token) return;
  try {
    const response = await fetch("v1/status", {
      headers: { Authorization: `Bearer ${encodeURI(token)}` },
      signal: AbortSignal.timeout(15000),
    });
    const body = await response.json();
    if (response.ok) {
      showError("");
      renderStatus(body);
    } else if (response.status === 401) {
      sessionStorage.removeItem("token");
      main.hidden = true;
      showError("The token was refused.");
    } else {
      showError(`No current status: ${body.error}.`);
    }
  } catch {
    showError("The replica does not answer.");
  }
  setTimeout(refreshStatus, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshStatus();
});

// The token arrives in the fragment, which browsers do not send, and is removed from the address bar.
const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkedToken) {
  sessionStorage.setItem("token", linkedToken);
  window.history.replaceState(null, "", location.pathname);
}
refreshStatus();
