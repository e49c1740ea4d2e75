// Looks up the time and the initiators of one epoch.

import { createNote, findElement, renderContent } from "./common/dom.js";
import { formatNames, formatTime } from "./common/format.js";
import { createTable } from "./common/table.js";

const lookups = new WeakMap();
let lookupNumber = 0;

function describeRecord({ epoch, verdict, kind, time, attempts, refuted, removed }) {
  return [
    createNote(`Epoch ${epoch}: ${verdict} (${kind}), decided ${formatTime(time)}.`, ""),
    refuted.length > 0 && createNote(`Refuted: ${formatNames(refuted)}.`, ""),
    removed.length > 0 && createNote(`Left or revoked: ${formatNames(removed)}.`, ""),
    createTable(attempts, {
      header: ["Initiators", "Others that retuned"],
      getKey: ({ initiators, retuned }) => [initiators[0] ?? retuned[0]],
      getNames: ({ initiators, retuned }) => [...initiators, ...retuned],
      buildRow: ({ initiators, retuned }) => [formatNames(initiators), formatNames(retuned)],
      emptyText: "It changed no revision in force and no channel.",
    }),
  ];
}

async function lookUpEpoch(session, epoch) {
  const number = ++lookupNumber;
  const lookup = await session.client.readResource(`epochs/${epoch}`).then(
    (record) => ({ record }),
    (error) => ({ error }),
  );
  if (number !== lookupNumber) return;
  lookups.set(session, lookup);
  session.renderState();
}

export function renderArchive(session) {
  const { record, error } = lookups.get(session) ?? {};
  const children = record ? describeRecord(record) : [error && createNote(`No record: ${error.message}.`, "warning")];
  renderContent("archive-record", ...children);
  findElement("#archive form").onsubmit = (event) => {
    event.preventDefault();
    lookUpEpoch(session, Number(new FormData(event.target).get("epoch")));
  };
}
