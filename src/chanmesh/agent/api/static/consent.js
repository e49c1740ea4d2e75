// The neighbours' constraints on this operator's cells, and the own constraints that lack consent.

import { buildConsentChange, buildPatchChange, saveChange } from "./changes.js";
import { createButton, createElement, createNote, createText, renderSection } from "./common/dom.js";
import { compareNames, formatNumber } from "./common/format.js";
import { CONSENT_STATES, UNBOUND_CAUSES } from "./common/glossary.js";
import { createTable, filterItems } from "./common/table.js";
import { describeRelation, getEntry } from "./entries.js";
import { tryChange } from "./what-if.js";

const HEADER = ["Constraint", "Neighbour's cell", "Your cell", "Requirement"];

// The terms are part of the key, so that an edit takes the focus away from the row's buttons.
const getKey = ({ operator, name, constraint }) => [operator, name, constraint];
const getNames = ({ operator, name, cell, constraint }) => [name, `${operator}/${constraint.cells[0]}`, cell];
const compareItems = (a, b) => compareNames(a.operator, b.operator) || compareNames(a.name, b.name);

function createRequirement({ constraint, bound }, plan) {
  const isEdited = bound && JSON.stringify(bound) !== JSON.stringify(constraint);
  const terms =
    isEdited && `Accepted terms that bind: ${describeRelation(bound, plan)}, on ${bound.cells.join(", ")}`;
  return createElement(
    "span",
    "phrase",
    describeRelation(constraint, plan),
    terms && createElement("small", "", terms),
  );
}

function createActions(item, cells, session) {
  const acceptance = buildConsentChange("accept", [item]);
  const declineConstraint = () => {
    const warning = `${item.name} of ${item.operator} will no longer be enforced. Decline it?`;
    if (item.consent !== "accepted" || confirm(warning))
      saveChange(session, buildConsentChange("decline", [item]));
  };
  const isAcceptable = ["waiting", "declined"].includes(item.consent) && Object.hasOwn(cells, item.cell);
  return createElement(
    "div",
    "buttons",
    isAcceptable && createButton("Accept", () => saveChange(session, acceptance)),
    ["waiting", "unknown_cell", "accepted"].includes(item.consent) &&
      createButton("Decline", declineConstraint),
    isAcceptable && createButton("Try", () => tryChange(session, acceptance)),
    item.consent === "unknown_cell" && createText(CONSENT_STATES.unknown_cell, "muted value"),
  );
}

export function renderRequests({ status, saved, listings, plan }, session) {
  const getId = ({ operator, name }) => `${operator}/${name}`;
  const boundTerms = new Map(listings.neighbourConstraints?.map((item) => [getId(item), item.bound]));
  const requests = status.consent_requests
    .map((request) => ({ ...request, bound: boundTerms.get(getId(request)) }))
    .sort(compareItems);
  const table = createTable(requests, {
    header: [...HEADER, ""],
    getKey,
    getNames,
    buildRow: (item) => [
      ...getNames(item),
      createRequirement(item, plan),
      createActions(item, saved.body.cells, session),
    ],
  });
  const note = createNote(
    "Accepting binds one constraint on these exact terms, and shows the neighbour the cell's channel.",
  );
  const matches = filterItems(requests, getNames).filter(({ consent }) => consent === "waiting");
  const tryMatches = () => tryChange(session, buildConsentChange("accept", matches));
  const button =
    matches.length > 1 && createButton(`Try accepting all ${formatNumber(matches.length)}`, tryMatches);
  renderSection("requests", "Waiting for your consent", requests.length > 0 && [note, table, button]);
}

export function renderNeighbourConstraints({ saved, listings, plan }, session) {
  const items = (listings.neighbourConstraints ?? []).filter(
    ({ consent }) => !["waiting", "unknown_cell"].includes(consent),
  );
  renderSection("neighbour-constraints", "Neighbours' constraints on your cells", [
    createTable(items.sort(compareItems), {
      header: [...HEADER, "Consent", "Retunings", ""],
      getKey,
      getNames,
      buildRow: (item) => [
        ...getNames(item),
        createRequirement(item, plan),
        createText(CONSENT_STATES[item.consent], "phrase"),
        item.retuning_count,
        createActions(item, saved.body.cells, session),
      ],
      emptyText: "None is accepted or declined.",
    }),
  ]);
}

export function renderUnbound({ status, saved, plan }, session) {
  const groups = Object.entries(status.unbound_causes);
  const causes = new Map(groups.flatMap(([cause, names]) => names.map((name) => [name, cause])));
  const names = [...causes.keys()]
    .filter((name) => getEntry(saved.body.constraints, name))
    .sort(compareNames);
  const retractConstraint = (name) => {
    const patch = JSON.stringify({ constraints: { [name]: null } });
    if (confirm(`Remove the constraint ${name}?`)) {
      saveChange(session, buildPatchChange(`Retracting ${name}`, patch, saved.revision));
    }
  };
  const getConstraintNames = (name) => [name, ...saved.body.constraints[name].cells];
  const table = createTable(names, {
    header: ["Constraint", "Your cell", "Neighbour's cell", "Requirement", "Cause", ""],
    getKey: getConstraintNames,
    buildRow: (name) => [
      ...getConstraintNames(name),
      createRequirement(
        { constraint: saved.body.constraints[name], bound: getEntry(status.earlier_terms, name) },
        plan,
      ),
      createText(
        UNBOUND_CAUSES[causes.get(name)],
        `phrase ${causes.get(name) === "waiting" ? "warning" : "failure"}`,
      ),
      createButton("Retract", () => retractConstraint(name)),
    ],
  });
  const note = createNote("These terms are not enforced.");
  renderSection("unbound", "Your unbound constraints", names.length > 0 && [note, table]);
}
