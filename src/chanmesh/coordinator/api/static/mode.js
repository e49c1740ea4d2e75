// The observation mode, its conflicts and its cut-over.

import { createButton, createNote, renderSection } from "./common/dom.js";
import { compareNames, formatCount, formatNumber } from "./common/format.js";
import { COOPERATIVE_MODES } from "./common/glossary.js";
import { createTable } from "./common/table.js";

function changeMode(session, mode, question) {
  if (!confirm(question)) return;
  session.runWrite(`Setting the mode ${mode}`, async (client) => {
    await client.sendRequest("PUT", "mode", { body: JSON.stringify({ mode }) });
    return "done";
  });
}

export function renderMode({ band_plan_schedule: schedule, conflicts, conflict_count: count }, session) {
  const mode = schedule.is_observing ? "observe" : "enforce";
  const members = Object.entries(conflicts).sort(([a, first], [b, second]) => second - first || compareNames(a, b));
  const cutOver = `The cut-over retunes cells to end ${formatCount(count, "conflict")}, and starts the new cells. Go on?`;
  const observe = "No member's cell will be retuned or started until the cut-over. Go on?";
  renderSection("mode", "Mode", [
    createNote(`The mode is ${mode}: ${COOPERATIVE_MODES[mode]}.`, schedule.is_observing ? "warning" : "muted"),
    count > 0 &&
      createTable(members, {
        header: ["Member", "Conflicts"],
        getKey: ([name]) => [name],
        buildRow: ([name, each]) => [name, formatNumber(each)],
      }),
    schedule.is_observing
      ? createButton("Cut over", () => changeMode(session, "enforce", cutOver))
      : createButton("Observe", () => changeMode(session, "observe", observe)),
  ]);
}
