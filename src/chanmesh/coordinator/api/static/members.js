// The members that need attention, and the replicas.

import { createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatCount, formatNumber, formatTime } from "./common/format.js";
import { MEMBER_CONDITIONS } from "./common/glossary.js";
import { createTable, getQuery } from "./common/table.js";

export const MAX_FOUND_COUNT = 100;

// Return [name, texts of its conditions] of each member that has any, and then of the others in `found`.
function listConditions({ conditions, offline, unavailable, unbound, overdue, found }) {
  const namesByCondition = { ...conditions, offline, unavailable };
  const members = new Map();
  const addText = (name, text) => members.set(name, [...(members.get(name) ?? []), text]);
  for (const [condition, text] of Object.entries(MEMBER_CONDITIONS)) {
    for (const name of (namesByCondition[condition] ?? []).toSorted(compareNames)) addText(name, text);
  }
  for (const [name, late] of Object.entries(overdue).sort(([, a], [, b]) => a.since - b.since)) {
    addText(name, `${formatCount(late.cell_count, "overdue retuning")} since ${formatTime(late.since)}`);
  }
  for (const [name, count] of Object.entries(unbound).sort(([, a], [, b]) => b - a)) {
    addText(name, formatCount(count, "unbound constraint"));
  }
  const others = (getQuery() ? found : []).filter(({ operator }) => !members.has(operator));
  return [...members, ...others.map(({ operator, state, version }) => [operator, [state, version], state])];
}

export function renderMembers(status) {
  const versions = Object.entries(status.versions).map(
    ([version, count]) => `${formatNumber(count)} on ${version}`,
  );
  renderSection("members", getQuery() ? "Members" : "Members that need attention", [
    createTable(listConditions(status), {
      header: ["Member", "Condition"],
      getKey: ([name]) => name,
      getNames: (member) => member.flat(),
      buildRow: ([name, texts, className = "warning"]) => [
        name,
        createText(texts.filter(Boolean).join("; "), className),
      ],
      emptyText: getQuery() ? "No member matches the search." : "None. The search field finds any member.",
    }),
    status.found.length === MAX_FOUND_COUNT && createNote("More members match. Type more of the name."),
    versions.length > 0 && createNote(`Agents: ${versions.join(", ")}.`),
  ]);
}

export function renderReplicas(status) {
  const { replicas, down_replicas: down, outdated_replicas: outdated, leader, authority } = status;
  const buildRow = ({ address, version, operator_count: operatorCount = 0, downAt }) => {
    const role = downAt
      ? createElement("small", "failure", `down since ${formatTime(downAt)}`)
      : createElement("small", "", `${address === leader ? "leader" : "follower"}, version ${version}`);
    return [createElement("span", "", address, role), formatNumber(operatorCount)];
  };
  const rows = [...Object.entries(down).map(([address, downAt]) => ({ address, downAt })), ...replicas];
  renderSection("replicas", "Replicas", [
    createTable(rows, { header: ["Address", "Operators"], getKey: ({ address }) => [address], buildRow }),
    ...Object.entries(outdated).map(([host, build]) =>
      createNote(`The replica on ${host} runs ${build}, and must be upgraded.`, "failure"),
    ),
    authority.phase === "finished"
      ? createNote(`The certificate authority expires on ${formatTime(authority.expires_at)}.`)
      : createNote(
          `A rotation of the certificate authority is in the phase "${authority.phase}".`,
          "warning",
        ),
  ]);
}
