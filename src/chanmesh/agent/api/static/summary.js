// The verdict, and a sentence for everything that qualifies it.

import { saveChange } from "./changes.js";
import { createButton, createFigures, createNote, renderContent } from "./common/dom.js";
import { formatCount, formatNames } from "./common/format.js";
import { LARGE_REQUEST } from "./state.js";

function describeResult(result) {
  if (!result)
    return ["The agent cannot establish the latest epoch with the coordinator, so no channels are shown."];
  const { in_force: inForce, excluded, unbound, unverified, refuted_count: refutedCount } = result;
  return [
    result.saved_revision && `Revision ${result.saved_revision} is saved and waits for an epoch.`,
    result.status === "unsatisfiable" && `Revision ${result.revision} is unsatisfiable.`,
    inForce && `Use the channels of revision ${inForce.revision}, which stay in force.`,
    !inForce && !result.assignment && "No channels are in force.",
    unbound && `Not enforced until a neighbour consents: ${formatNames(unbound)}.`,
    unverified &&
      `Constraints and consent are not confirmed for neighbours that are offline: ${formatNames(unverified)}.`,
    excluded && `Not enforced, because they are part of an unsatisfiable change: ${formatNames(excluded)}.`,
    refutedCount &&
      `This epoch leaves out the unsatisfiable changes of ${formatCount(refutedCount, "operator")}.`,
  ];
}

function describeAgent(status) {
  const { coordinator = "connected", reason } = status.connectivity ?? {};
  return [
    coordinator !== "connected" &&
      `No session with the coordinator (${coordinator.replace("_", " ")})${reason ? `: ${reason}` : ""}.`,
    status.state === "unavailable" && "The agent cannot write to its disk.",
    status.waiting_for.length && `Waiting for ${formatNames(status.waiting_for)}.`,
    status.lost_revisions &&
      `Revisions ${status.lost_revisions.join(" to ")} are lost. Restore a backup, or apply the whole document.`,
    ...status.pending_protections,
    ...status.band_plan_violations,
  ];
}

function createRevertButton(session, savedRevision, revisionInForce) {
  const change = { description: "Reverting", method: "POST", resource: "revert", revision: savedRevision };
  // A local what-if names the locks and decisions that the revision in force lacks.
  const confirmRevert = async (client) => {
    const inForce = await client.readResource("document?in_force=true", LARGE_REQUEST);
    const body = JSON.stringify({ document: { accepted: {}, declined: {}, ...inForce } });
    const answer = await client.sendRequest("POST", "what-if?local=true", { body, ...LARGE_REQUEST });
    const drops = (answer.body.consent_changes ?? []).filter(({ kind }) => kind === "drop");
    const effects = drops.map(({ message }) => `This ${message}.\n`).join("");
    return confirm(`${effects}Withdraw every change after revision ${revisionInForce}?`);
  };
  return createButton(`Revert to revision ${revisionInForce}`, () =>
    saveChange(session, { ...change, confirmChange: confirmRevert }),
  );
}

export function renderSummary({ status, result, isStale }, session) {
  const verdict = result?.status ?? "unknown";
  const revisionInForce = result?.assignment ? result.revision : result?.in_force?.revision;
  const notes = isStale
    ? ["No channels are shown, because they may have changed. The rest of this page may be out of date."]
    : [...describeResult(result), ...describeAgent(status)];
  renderContent(
    "summary",
    createFigures([
      ["Result", verdict, verdict],
      ["Epoch", result?.epoch ?? "unknown"],
      ["Saved revision", status.saved_revision],
      ["Revision in force", result ? (revisionInForce ?? "none") : "unknown"],
      ["Agent", isStale ? "no answer" : status.state],
    ]),
    ...notes.filter(Boolean).map((note) => createNote(note, "warning")),
    result?.in_force && createRevertButton(session, status.saved_revision, revisionInForce),
  );
}
