// Uploads spreadsheets, with a mapping of their columns and a preview, and downloads the channels.

import { buildPatchChange } from "./changes.js";
import { createElement, createNote, createText, findElement, renderContent } from "./common/dom.js";
import { formatCount, formatNames, replacePhrases } from "./common/format.js";
import { SECTION_NOUNS } from "./common/glossary.js";
import { showNotice } from "./common/notices.js";
import { createTable, requestRender } from "./common/table.js";
import { describeCellFields, describeRelation, getEntry } from "./entries.js";
import { LARGE_REQUEST } from "./state.js";
import { discardWhatIf, tryChange } from "./what-if.js";

const EPOCH_TIMEOUT_S = 2;
const SKIPPED = "(skip)";
const FREQUENCY_COLUMNS = ["channels", "channels_to", "current", "locked", "preferred", "distance", "tuples"];
const COLUMN_CHOICES = [
  ...[SKIPPED, "cell", "shared_with", "retune_cost", "window", "rule", "constraint", "type", "cells"],
  ...["neighbour", "neighbour_cell", "direction", "count", "transmitters", "receivers", "distance (channels)"],
  ...FREQUENCY_COLUMNS.flatMap((name) => [name, ...["GHz", "MHz", "kHz", "Hz"].map((unit) => `${name} (${unit})`)]),
];

// The agent's messages name the options of the commands, and the page has a field for each.
const PAGE_PHRASES = [
  [/ --column(?: HEADER=COLUMN| '[^']*')?/g, " the list “Read …”"],
  [/(?: pass)? --ignore-column\b/g, " choose “(skip)”"],
  [/ --ignore-other-columns\b/g, " “Skip unknown columns”"],
  [/ --sheet\b/g, " “Only this sheet”"],
  [/pass its encoding, such as --encoding/g, "fill in “Encoding of CSV files”, such as"],
  [/ --encoding\b/g, " “Encoding of CSV files”"],
  [/ --comma\b/g, " “A comma between digits is”"],
  [/pass --cell NAME/g, "fill in --cell"],
  [/ --cell\b/g, " “The file only lists the channels of the cell”"],
  [/pass it, as in --unit MHz/g, "choose it in --unit"],
  [/ --unit\b/g, " “Unit of that list”"],
  [/ --replace\b/g, " “Remove the entries that the files do not list”"],
];
const translateMessage = (text) => replacePhrases(` ${text}`, PAGE_PHRASES).slice(1);

// The latest upload of each session: { conversion, error }, each absent until it is known.
const uploads = new WeakMap();

// The browser keeps each operator's choice for each header, so that the next upload needs none.
const getStorageKey = (operator) => `columns of ${operator}`;
const loadChoices = (operator) => new Map(JSON.parse(localStorage.getItem(getStorageKey(operator))));

// `layoutNames` has the stored header that the agent applied to each of `headers`, which may be spelt otherwise.
function showColumnChoices(headers, layoutNames, operator) {
  const choices = loadChoices(operator);
  const createChoice = (header) => {
    const options = COLUMN_CHOICES.map((column) => new Option(column));
    const select = createElement("select", "", new Option("as its header says", ""), ...options);
    const storedHeader = getEntry(layoutNames, header) ?? header;
    select.value = choices.get(storedHeader) ?? "";
    select.onchange = () => {
      const changed = loadChoices(operator).set(storedHeader, "").set(header, select.value);
      localStorage.setItem(getStorageKey(operator), JSON.stringify([...changed].filter(([, column]) => column)));
    };
    return createElement("label", "", `Read “${header}”`, select);
  };
  findElement("#upload-columns").replaceChildren(...headers.map(createChoice));
}

function readLayout(form, operator) {
  const choices = [...loadChoices(operator)];
  const readField = (name) => form.elements[name].value.trim() || undefined;
  return {
    columns: Object.fromEntries(choices.filter(([, column]) => column !== SKIPPED)),
    ignored_columns: choices.filter(([, column]) => column === SKIPPED).map(([header]) => header),
    ignores_other_columns: form.elements["skips-unknown"].checked,
    sheets: [readField("sheet")].filter(Boolean),
    encoding: readField("encoding"),
    comma: readField("comma"),
    cell: readField("listed-cell"),
    unit: readField("listed-cell") && readField("unit"),
  };
}

function readFile(file) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve({ name: file.name, content: reader.result.split(",")[1] ?? "" });
    reader.onerror = () => reject(new Error(`${file.name} has changed or cannot be read; choose it again`));
    reader.readAsDataURL(file);
  });
}

function createPreview(patch, { saved, plan }) {
  const describeEntry = (section, entry) => {
    const fields = Object.fromEntries(Object.entries(entry).filter(([, value]) => value !== null));
    if (section === "cells") return describeCellFields(fields, plan);
    return `${describeRelation(fields, plan)}, on ${fields.cells.join(", ")}`;
  };
  const rows = Object.entries(patch).flatMap(([section, entries]) =>
    Object.entries(entries).map(([name, entry]) => [section, name, entry, getEntry(saved.body[section], name)]),
  );
  // Removals and edits come first, because they can lose something.
  const getRank = ([, , entry, old]) => (entry ? (old ? 1 : 2) : 0);
  const actions = ["Remove", "Change", "Add"];
  const counts = [...Map.groupBy(rows, (row) => JSON.stringify([getRank(row), row[0]]))].sort();
  const summary = counts.map(
    ([, group]) => `${actions[getRank(group[0])]} ${formatCount(group.length, SECTION_NOUNS[group[0][0]])}.`,
  );
  return [
    createNote(summary.join(" "), ""),
    createTable(
      rows.sort((a, b) => getRank(a) - getRank(b)),
      {
        header: ["Action", "Name", "Saved", "Uploaded"],
        getKey: ([section, name]) => [section, name],
        buildRow: (row) => [
          createText(`${actions[getRank(row)]} ${SECTION_NOUNS[row[0]]}`, "phrase"),
          row[1],
          ...[row[3], row[2]].map((entry) => (entry ? describeEntry(row[0], entry) : "–")),
        ],
      },
    ),
  ];
}

async function previewUpload(session, form, operator) {
  const upload = {};
  uploads.set(session, upload);
  discardWhatIf(session);
  try {
    const files = await Promise.all([...form.elements.files.files].map(readFile));
    const body = JSON.stringify({ files, layout: readLayout(form, operator), replace: form.elements.replaces.checked });
    const conversion = (await session.client.sendRequest("POST", "tables", { body, ...LARGE_REQUEST })).body;
    if (uploads.get(session) !== upload) return;
    upload.conversion = conversion;
    // A stored choice may be the cause of an error.
    const chosen = conversion.errors.length ? [...loadChoices(operator).keys()] : [];
    const applied = new Set(Object.values(conversion.layout_names));
    const headers = new Set([...conversion.headers, ...chosen.filter((header) => !applied.has(header))]);
    showColumnChoices([...headers], conversion.layout_names, operator);
    const { patch, revision, document: replacement } = conversion;
    if (patch && Object.keys(patch).length) {
      const description = `The upload of ${formatNames(files.map(({ name }) => name))}`;
      tryChange(session, {
        ...buildPatchChange(description, JSON.stringify(replacement ?? patch), revision),
        ...(replacement && { method: "PUT" }),
        elementId: "upload-answer",
        createPreview: (state) => createPreview(patch, state),
      });
    }
  } catch (error) {
    upload.error = error.message;
  }
  requestRender();
}

function createMessages({ conversion, error }) {
  if (error) return [createNote(`The files were not read: ${error}.`, "failure")];
  if (!conversion) return [createNote("Reading…")];
  const { errors, notices, patch } = conversion;
  return [
    errors.length > 0 && createNote(`The files have ${formatCount(errors.length, "error")}. Nothing is saved.`, "failure"),
    errors.length > 0 && createElement("ul", "", ...errors.map((text) => createElement("li", "", translateMessage(text)))),
    ...notices.map((text) => createNote(`${text}.`, "warning")),
    patch && !Object.keys(patch).length && createNote("The saved document has these entries already.", "success"),
  ];
}

async function downloadChannels(session, operator) {
  try {
    const text = await session.client.readResource(`export?timeout=${EPOCH_TIMEOUT_S}`, LARGE_REQUEST);
    // Excel needs the byte order mark to read a file as UTF-8.
    const href = URL.createObjectURL(new Blob(["\ufeff", text], { type: "text/csv" }));
    Object.assign(createElement("a"), { href, download: `${operator}-channels.csv` }).click();
    setTimeout(() => URL.revokeObjectURL(href), LARGE_REQUEST.timeoutMs);
  } catch (error) {
    showNotice(`The channels were not exported: ${error.message}.`, true);
  }
}

export function renderSpreadsheets({ status: { operator }, isStale }, session) {
  const form = findElement("#spreadsheets form");
  form.onsubmit = (event) => {
    event.preventDefault();
    previewUpload(session, form, operator);
  };
  // The errors stay while their author corrects the options. A preview must not outlast them.
  form.oninput = () => {
    if (!uploads.get(session)?.conversion?.errors.length) uploads.delete(session);
    discardWhatIf(session);
  };
  findElement("#export").onclick = () => downloadChannels(session, operator);
  const upload = !isStale && uploads.get(session);
  renderContent("upload-messages", ...(upload ? createMessages(upload) : []));
}
