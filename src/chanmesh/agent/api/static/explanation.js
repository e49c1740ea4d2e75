// This operator's part in a contradiction: a table with full names and, if it is small, a graph.

import { findAvailableChannels } from "./availability.js";
import { createButton, createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames } from "./common/format.js";
import { createTable } from "./common/table.js";
import { describeCell, describeRelation, listConstraints } from "./entries.js";
import { drawExplanation } from "./graph.js";

// More contradictions than this share one table.
const MAX_SEPARATE_COUNT = 10;

function listRows(explanation, plan) {
  const describeTerms = (relation, cells) => `${describeRelation(relation, plan)}, on ${cells.join(", ")}`;
  return [
    ...Object.entries(explanation.cells).map(([name, cell]) => ["cell", name, describeCell(cell, plan)]),
    ...Object.entries(explanation.rules).map(([name, rule]) => [
      "rule",
      name,
      describeTerms(rule, rule.cells),
    ]),
    ...listConstraints(explanation).map(({ label, constraint, cell, reference }) => {
      const isOwn = constraint.cells[1] === reference;
      return ["constraint", label, describeTerms(constraint, isOwn ? [cell, reference] : [reference, cell])];
    }),
  ];
}

// Return the elements that show `explanation`, which is null until the agent has one.
export function createExplanation(explanation, plan) {
  const warning =
    !explanation?.is_complete && createNote("The trace is incomplete: entries may be missing.", "warning");
  if (!explanation) return [warning];
  const neighbours = explanation.neighbours.toSorted(compareNames);
  return [
    warning,
    drawExplanation(explanation, plan),
    createTable(listRows(explanation, plan), {
      header: ["Entry", "Name", "Requirement"],
      getKey: (row) => row,
      getNames: null,
      buildRow: ([kind, name, terms]) => [createText(kind, "value"), name, createText(terms, "phrase")],
      emptyText: `None of your entries ${explanation.is_complete ? "takes" : "is known to take"} part.`,
    }),
    neighbours.length > 0 && createNote(`Neighbours to call: ${neighbours.join(", ")}`, ""),
  ];
}

export function renderExplanation({ result, explanation, plan }, session) {
  const isOwner = result?.status === "unsatisfiable";
  const isInvolved =
    result && explanation && listRows(explanation, plan).length + explanation.neighbours.length > 0;
  const isAcceptor = Boolean(result?.held) && explanation?.is_own;
  const title = isOwner
    ? `Why revision ${result.revision} is unsatisfiable`
    : isAcceptor
      ? "Why there is no room for what you accepted"
      : "Your part in another operator's unsatisfiable change";
  const parts = (explanation?.contradictions ?? []).filter((part) => part.is_own === explanation.is_own);
  const shown = parts.length > 0 && parts.length <= MAX_SEPARATE_COUNT ? parts : [explanation];
  const isShown = Boolean(isOwner || isInvolved);
  const buttons = Object.keys(explanation?.cells ?? {})
    .slice(0, MAX_SEPARATE_COUNT)
    .map((cell) => createButton(`Find a channel for ${cell}`, () => findAvailableChannels(session, cell)));
  renderSection(
    "explanation",
    title,
    isShown && [
      ...shown.flatMap((part) => createExplanation(part, plan)),
      createElement("div", "buttons long-labels", ...buttons),
    ],
  );
}
