// Tables that follow the search field, and that build only their first rows until they are expanded.

import { createButton, createElement, createNote, findElement } from "./dom.js";
import { formatNumber } from "./format.js";

const DEFAULT_MAX_ROW_COUNT = 20;

const expandedTables = new Set();

const foldText = (text) => text.normalize("NFKC").toLowerCase();

// Render the page again from its last state.
export const requestRender = () => document.dispatchEvent(new Event("viewchange"));

export const getQuery = () => foldText(findElement("#search").value.trim());

export function filterItems(items, getNames) {
  const query = getQuery();
  return query ? items.filter((item) => foldText(getNames(item).join("\n")).includes(query)) : items;
}

// Return the items that `createTable` shows with these options.
export function selectShownItems(items, { header, getKey, getNames = getKey, maxRowCount = DEFAULT_MAX_ROW_COUNT }) {
  const matches = getNames ? filterItems(items, getNames) : items;
  return expandedTables.has(header.join()) ? matches : matches.slice(0, maxRowCount);
}

// `getKey(item)` returns a JSON value that identifies the row, and `buildRow(item)` one value for each column.
// `getNames(item)` returns the names that the search matches, and defaults to the key. With null, every row stays.
export function createTable(items, options) {
  const { header, getKey, getNames = getKey, buildRow, emptyText } = options;
  const matches = getNames ? filterItems(items, getNames) : items;
  if (!matches.length) return createNote(items.length ? "No row matches the search." : emptyText);

  const shown = selectShownItems(items, options);
  const body = createElement("tbody");
  for (const item of shown) {
    const row = body.appendChild(createElement("tr"));
    row.dataset.key = JSON.stringify(getKey(item));
    buildRow(item).forEach((value, index) => {
      row.appendChild(createElement("td", "", value)).dataset.label = header[index];
    });
  }
  const headerRow = createElement("tr", "", ...header.map((label) => createElement("th", "", label)));
  const expandTable = () => {
    expandedTables.add(header.join());
    requestRender();
  };
  return createElement(
    "div",
    "",
    createElement("table", header.length > 2 ? "stackable" : "", createElement("thead", "", headerRow), body),
    shown.length < matches.length && createButton(`Show all ${formatNumber(matches.length)}`, expandTable),
  );
}
