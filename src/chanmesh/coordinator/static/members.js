// The members that need attention, and the replicas.

import { createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatNumber, formatTime } from "./common/format.js";
import { createTable } from "./common/table.js";

// In order of urgency.
const CONDITION_TEXTS = {
  unavailable: "cannot write to its disk, or has lost its data",
  outside_band_plan: "transmits on a channel outside the band plan",
  expired: "certificate expired: invite it with --replace",
  outdated: "agent too old: it must upgrade",
  expiring: "certificate expires soon",
  old_authority: "certificate not renewed in this rotation",
  never_started: "joined but never started",
  old_band_plan: "has not received the band plan, so may transmit outside it",
  offline: "offline",
};

// Return [name, texts of its conditions] of each member that has any.
function listConditions({ conditions, offline, unavailable }) {
  const namesByCondition = { ...conditions, offline, unavailable };
  const members = new Map();
  for (const [condition, text] of Object.entries(CONDITION_TEXTS)) {
    for (const name of (namesByCondition[condition] ?? []).toSorted(compareNames)) {
      members.set(name, [...(members.get(name) ?? []), text]);
    }
  }
  return [...members];
}

export function renderMembers(status) {
  const versions = Object.entries(status.versions).map(
    ([version, count]) => `${formatNumber(count)} on ${version}`,
  );
  renderSection("members", "Offline and unhealthy members", [
    createTable(listConditions(status), {
      header: ["Member", "Condition"],
      getKey: ([name]) => name,
      getNames: (member) => member.flat(),
      buildRow: ([name, texts]) => [name, createText(texts.join("; "), "warning")],
      emptyText: "None.",
    }),
    versions.length > 0 && createNote(`Agents: ${versions.join(", ")}.`),
  ]);
}

export function renderReplicas({
  replicas,
  leader,
  authority,
  feature_level: level,
  max_feature_level: maxLevel,
}) {
  const buildRow = ({ address, version, operator_count: operatorCount }) => {
    const role = createElement(
      "small",
      "",
      `${address === leader ? "leader" : "follower"}, version ${version}`,
    );
    return [createElement("span", "", address, role), formatNumber(operatorCount)];
  };
  renderSection("replicas", "Replicas", [
    createTable(replicas, { header: ["Address", "Operators"], getKey: ({ address }) => [address], buildRow }),
    createNote(`Feature level ${level}${maxLevel > level ? `, which can be raised to ${maxLevel}` : ""}.`),
    authority.phase === "finished"
      ? createNote(`The certificate authority expires on ${formatTime(authority.expires_at)}.`)
      : createNote(
          `A rotation of the certificate authority is in the phase "${authority.phase}".`,
          "warning",
        ),
  ]);
}
