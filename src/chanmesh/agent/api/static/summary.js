// The verdict, and a sentence for everything that qualifies it.

import { buildPatchChange, saveChange } from "./changes.js";
import { createButton, createFigures, createNote, renderContent } from "./common/dom.js";
import { formatCount, formatNames, formatWaitingFor } from "./common/format.js";
import { AGENT_STATES, SECTION_NOUNS, UNBOUND_CAUSES, UNVERIFIED_ADVICE } from "./common/glossary.js";
import { listRadioWarnings } from "./radios.js";
import { LARGE_REQUEST } from "./state.js";

const describeEntry = (key) => key.replace(/^(\w+)\./, (_, section) => `${SECTION_NOUNS[section]} `);
const isPartial = (revision, held = {}) => Object.values(held).some((number) => number !== revision);

function describeResult(result, status) {
  if (!result) {
    return [
      status.state !== "revoked" &&
        !status.is_frozen &&
        "The agent cannot establish the latest epoch with the coordinator.",
      status.last_known &&
        `Epoch ${status.epoch} is the last known, and a later one may have moved your cells.`,
    ];
  }
  const { in_force: inForce, unverified, refuted_count: refutedCount } = result;
  const [unbound, held] = [new Set(status.unbound), Object.keys(result.held ?? {})];
  const excluded = (result.excluded ?? []).filter((name) => !unbound.has(name));
  return [
    result.outside_band_plan &&
      `Still on a channel that the band plan has withdrawn: ${formatNames(result.outside_band_plan)}.`,
    result.conflicts && `Violated on the air: ${formatNames(result.conflicts)}.`,
    result.saved_revision &&
      `Revision ${result.saved_revision} is saved${
        status.state === "cancelled" ? ", but the cooperative cancelled its search" : " and waits for an epoch"
      }.`,
    result.status === "unsatisfiable" && `Revision ${result.revision} is unsatisfiable.`,
    result.assignment && held.length && refutedCount && "There is no room for what you accepted.",
    held.length && `Held, so not in force as saved: ${formatNames(held.map(describeEntry))}.`,
    inForce &&
      (isPartial(inForce.revision, result.held)
        ? `Use the channels of revision ${inForce.revision} without its held changes.`
        : `Use the channels of revision ${inForce.revision}, which stay in force.`),
    !inForce &&
      !result.assignment &&
      !status.is_frozen &&
      (status.solved_revision
        ? `Revision ${status.solved_revision} stays in force, but the agent does not know its channels.`
        : "No channels are in force."),
    ...Object.entries(status.unbound_causes).map(
      ([cause, names]) => `Unbound, so not enforced: ${formatNames(names)} (${UNBOUND_CAUSES[cause]}).`,
    ),
    unverified && `Unverified neighbours: ${formatNames(unverified)} (${UNVERIFIED_ADVICE}).`,
    excluded.length &&
      `Not enforced, because they are part of an unsatisfiable change: ${formatNames(excluded)}.`,
    refutedCount &&
      `This epoch leaves out the unsatisfiable changes of ${formatCount(refutedCount, "operator")}.`,
  ];
}

function describeAgent(status) {
  const { coordinator = "connected", reason } = status.connectivity ?? {};
  return [
    coordinator !== "connected" &&
      `No session with the coordinator (${coordinator.replace("_", " ")})${reason ? `: ${reason}` : ""}.`,
    status.waiting_for.length && `Waiting for ${formatWaitingFor(status.waiting_for)}.`,
    status.needs_replacement && "The agent is frozen. Restore a newer backup, or apply the whole document.",
    status.is_frozen && !status.needs_replacement && "The agent is frozen until its new document is in force.",
    status.mirror_error && `Saves are refused, because ${status.mirror_error}.`,
    ...(status.copy_warnings ?? []).map((text) => `Check the disks: ${text}.`),
    ...status.pending_protections,
    ...status.band_plan_violations,
  ];
}

function createRevertButton(session, status) {
  const { saved_revision: savedRevision, solved_revision: revisionInForce, held } = status;
  const isHeld = isPartial(revisionInForce, held);
  const resource = `revert?revision=${revisionInForce}`;
  const change = { description: "Reverting", method: "POST", resource, revision: savedRevision };
  // A local what-if names the locks and decisions that the revision in force lacks.
  const confirmRevert = async (client) => {
    const inForce = await client.readResource("document?in_force=true", LARGE_REQUEST);
    const body = JSON.stringify({ document: { accepted: {}, declined: {}, ...inForce } });
    const answer = await client.sendRequest("POST", "what-if?local=true", { body, ...LARGE_REQUEST });
    const drops = (answer.body.consent_changes ?? []).filter(({ kind }) => kind === "drop");
    const effects = drops.map(({ message }) => `This ${message}.\n`).join("");
    const changes = isHeld ? "that is not in force" : `after revision ${revisionInForce}`;
    return confirm(`${effects}Withdraw every change ${changes}?`);
  };
  return createButton(isHeld ? "Withdraw the held changes" : `Revert to revision ${revisionInForce}`, () =>
    saveChange(session, { ...change, confirmChange: confirmRevert }),
  );
}

export function renderSummary({ status, result, radios, isStale }, session) {
  const verdict = result?.status ?? (status.last_known ? "unconfirmed" : "unknown");
  const assigned = result?.held ? status.solved_revision : result?.revision;
  const revisionInForce = result?.assignment ? assigned : result?.in_force?.revision;
  const canRevert = result?.held || (result?.in_force && result.in_force.revision !== status.saved_revision);
  const meaning = AGENT_STATES[status.state].replaceAll("`", "");
  const notes = isStale
    ? ["No channels are shown, because they may have changed. The rest of this page may be out of date."]
    : [...describeResult(result, status), ...describeAgent(status), ...listRadioWarnings(radios)];
  renderContent(
    "summary",
    createFigures([
      ["Result", verdict, verdict],
      ["Epoch", result?.epoch ?? "unknown"],
      ["Saved revision", status.saved_revision],
      ["Revision in force", result ? (revisionInForce ?? (status.solved_revision || "none")) : "unknown"],
      isStale ? ["Agent", "no answer"] : ["Agent", status.state, "", meaning],
    ]),
    ...notes.filter(Boolean).map((note) => createNote(note, "warning")),
    canRevert && createRevertButton(session, status),
    // Any save starts a new attempt, also one without a change.
    status.state === "cancelled" &&
      !isStale &&
      createButton("Retry the change", () =>
        saveChange(session, buildPatchChange("Retrying", "{}", status.saved_revision)),
      ),
  );
}
