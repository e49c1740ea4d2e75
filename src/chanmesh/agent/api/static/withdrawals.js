// The own cells that a withdrawal of channels affects.

import { createNote, renderSection } from "./common/dom.js";
import { formatChannel, formatNames, formatTime } from "./common/format.js";
import { WITHDRAWAL_OBSTACLES } from "./common/glossary.js";
import { createTable } from "./common/table.js";

function describeWithdrawal({ phase, start_at: startAt, deadline_at: deadlineAt, cells }) {
  const names = formatNames(Object.keys(cells));
  if (phase === "ended") {
    return `The deadline of a withdrawal has passed. These cells may not use their withdrawn channels: ${names}.`;
  }
  const progress = phase === "announced" ? `starts at ${formatTime(startAt)}` : "is in progress";
  const ending = names && deadlineAt ? ` Any that is still on such a channel at ${formatTime(deadlineAt)} must go off.` : "";
  return `A withdrawal of channels ${progress}, and affects: ${names || "none of your cells"}.${ending}`;
}

function createCellTable({ cells, plan }) {
  return createTable(Object.entries(cells), {
    header: ["Cell", "Withdrawn", "Obstacle"],
    getKey: ([name]) => [name],
    buildRow: ([name, { channels, obstacle }]) => [
      name,
      channels.map((channel) => formatChannel(channel, plan)).join(", "),
      WITHDRAWAL_OBSTACLES[obstacle] ?? "–",
    ],
  });
}

export function renderWithdrawals({ radios }) {
  const content = (radios?.withdrawals ?? []).flatMap((withdrawal) => {
    const isAffected = Object.keys(withdrawal.cells).length > 0;
    const note = createNote(describeWithdrawal(withdrawal), isAffected ? "warning" : "muted");
    return [note, isAffected && createCellTable(withdrawal)];
  });
  renderSection("withdrawals", "Withdrawal of channels", content.length > 0 && content);
}
