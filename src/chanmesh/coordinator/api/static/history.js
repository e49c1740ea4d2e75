// Decided epochs. Runs over the whole cooperative have their own table, so that changes cannot displace them.

import { createText, renderSection } from "./common/dom.js";
import { formatCount, formatDuration, formatNames, formatNumber, formatTime } from "./common/format.js";
import { createTable } from "./common/table.js";

const MAX_ROW_COUNT = 10;

function describeOmissions({ refuted_count: refutedCount, conflict_count: conflictCount, unanswered }) {
  const omissions = [
    refutedCount && formatCount(refutedCount, "unsatisfiable change"),
    conflictCount && formatCount(conflictCount, "conflict"),
    unanswered.length && `no answer from ${formatNames(unanswered)}`,
  ];
  return omissions.filter(Boolean).join("; ");
}

export function renderHistory({ history, decided_at: decidedAt }) {
  const createEpochTable = (summaries, kindLabel) =>
    createTable(summaries.toReversed(), {
      header: ["Epoch", "Verdict", kindLabel, "Voters", "Duration", "Decided", "Left out"],
      getKey: ({ epoch }) => epoch,
      getNames: ({ epoch, verdict, kind, unanswered }) => [epoch, verdict, kind, ...unanswered],
      buildRow: (summary) => [
        createText(summary.epoch, "value"),
        createText(summary.verdict, `${summary.verdict} value`),
        createText(summary.kind, "value"),
        createText(formatNumber(summary.voter_count), "value"),
        createText(formatDuration(summary.duration_s), "value"),
        createText(formatTime(decidedAt[summary.epoch]), "phrase"),
        describeOmissions(summary),
      ],
      emptyText: "None yet.",
      maxRowCount: MAX_ROW_COUNT,
    });
  const runs = history.filter(({ kind }) => ["nightly", "cold"].includes(kind));
  renderSection("runs", "Nightly runs and cold solves", [createEpochTable(runs, "Run")]);
  renderSection("history", "Recent epochs", [createEpochTable(history, "Kind")]);
}
