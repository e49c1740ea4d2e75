// The saved revisions that are not in force, and the attempts that work on them.

import { createButton, createText, renderSection } from "./common/dom.js";
import { compareNames, formatDuration, formatNames, formatNumber } from "./common/format.js";
import { createTable } from "./common/table.js";

export function renderChanges({ changes }) {
  const sorted = changes.toSorted((a, b) => b.age_s - a.age_s || compareNames(a.operator, b.operator));
  renderSection("changes", "Changes that are not in force", [
    createTable(sorted, {
      header: ["Operator", "Revision", "State", "Age", "Waiting for"],
      getKey: ({ operator }) => operator,
      getNames: (change) => [change.operator, change.state, ...change.waiting_for],
      buildRow: (change) => [
        change.operator,
        createText(change.revision, "value"),
        createText(change.state, `${change.state} value`),
        createText(formatDuration(change.age_s), "value"),
        formatNames(change.waiting_for),
      ],
      emptyText: "Every saved revision that the coordinator knows of is in force.",
    }),
  ]);
}

const describeOwners = ({ initiators }) => formatNames(initiators) || "the whole cooperative";

function cancelAttempt(session, attempt) {
  if (!confirm(`Cancel the ${attempt.kind} attempt of ${describeOwners(attempt)}? Saved changes stay saved.`))
    return;
  session.runWrite(`Cancelling attempt ${attempt.id}`, async (client) => {
    await client.sendRequest("DELETE", `attempts/${encodeURIComponent(attempt.id)}`);
    return "done";
  });
}

export function renderAttempts({ attempts }, session) {
  const sorted = attempts.toSorted((a, b) => b.age_s - a.age_s);
  renderSection("attempts", "Open attempts", [
    createTable(sorted, {
      header: ["Initiators", "Kind", "Age", "Voters", "Searching", "Waiting for", ""],
      getKey: ({ id }) => id,
      getNames: (attempt) => [attempt.id, ...attempt.initiators, ...attempt.waiting_for],
      buildRow: (attempt) => [
        describeOwners(attempt),
        createText(attempt.kind, "value"),
        createText(formatDuration(attempt.age_s), "value"),
        createText(formatNumber(attempt.voter_count), "value"),
        createText(formatNumber(attempt.searching_count), "value"),
        formatNames(attempt.waiting_for),
        createButton("Cancel", () => cancelAttempt(session, attempt)),
      ],
      emptyText: "None.",
    }),
  ]);
}
