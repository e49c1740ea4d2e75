// The channels that one cell could take while all other cells stay, with the constraints that block the others.

import { createNote, createText, findElement, renderContent, updateLayout } from "./common/dom.js";
import { formatChannel, formatFrequency, formatNames, formatNumber } from "./common/format.js";
import { createTable, requestRender } from "./common/table.js";
import { formatChannels } from "./entries.js";
import { LARGE_REQUEST } from "./state.js";

const MAX_CHANNEL = 2 ** 31 - 1;
const MAX_LISTED_BAND_COUNT = 40;

// The latest request of each session: { answer, error }, each absent until it is known.
const requests = new WeakMap();

export async function findAvailableChannels(session, cell) {
  const request = {};
  requests.set(session, request);
  findElement("#availability input").value = cell;
  requestRender();
  try {
    const resource = `availability?${new URLSearchParams({ cell })}`;
    request.answer = await session.client.readResource(resource, LARGE_REQUEST);
  } catch (error) {
    request.error = error.message;
  }
  requestRender();
  updateLayout(() => findElement("#availability").scrollIntoView({ block: "nearest" }));
}

function formatBands(bands, plan) {
  const formatBand = ({ first, last, step }) => {
    if (first === last) return formatChannel(first, plan);
    if (!plan) return last === MAX_CHANNEL ? `${first} and above` : `${first}–${last}`;
    return `${formatChannel(first, plan)}–${formatChannel(last, plan)} step ${formatFrequency(step * plan.unit_hz)}`;
  };
  const hiddenCount = bands.length - MAX_LISTED_BAND_COUNT;
  const text = bands.slice(0, MAX_LISTED_BAND_COUNT).map(formatBand).join(", ") || "none";
  return hiddenCount > 0 ? `${text} and ${formatNumber(hiddenCount)} more` : text;
}

function describeCauses(group, plan) {
  const blockers = group.constraints.map(
    ({ operator, name, is_own, cell, channel }) =>
      `${is_own ? name : `${name} of ${operator}`} (${operator}/${cell} is on ${formatChannel(channel, plan)})`,
  );
  const causes = [
    group.is_withdrawn && "the band plan",
    formatNames(blockers, group.constraint_count),
    ...group.rules.map((name) => `your rule ${name}`),
  ].filter(Boolean);
  return causes.join(", ");
}

function createAnswer({ answer, error }, plan) {
  if (error) return [createNote(`No answer: ${error}.`, "failure")];
  if (!answer) return [createNote("Checking…")];
  const [free, fitting] = [answer.free, answer.fitting].map((bands) => formatBands(bands, plan));
  const unchecked = formatNames(answer.unchecked);
  return [
    createNote(`Cell ${answer.cell}, while all other cells stay as in epoch ${answer.epoch}:`, ""),
    createTable(answer.groups, {
      header: ["Channels", "Blocked by"],
      getKey: ({ channels }) => channels[0],
      getNames: null,
      buildRow: (group) => [
        createText(formatChannels(group.channels, plan), "phrase"),
        describeCauses(group, plan) || (unchecked ? "nothing that was checked" : createText("nothing", "success")),
      ],
    }),
    createNote(`Channels${plan ? " of the band plan" : ""} that no constraint blocks: ${free}.`, ""),
    fitting !== free && createNote(`Of those, your rules allow: ${fitting}.`, ""),
    answer.locked !== null && createNote(`The cell is locked to ${formatChannel(answer.locked, plan)}.`, "warning"),
    unchecked !== "" &&
      createNote(`Not checked, because the neighbour has not shared its cell's channel: ${unchecked}.`, "warning"),
    answer.warning !== "" && createNote(`The answer may be wrong, because ${answer.warning}.`, "warning"),
  ];
}

export function renderAvailability({ plan, isStale }, session) {
  findElement("#availability form").onsubmit = (event) => {
    event.preventDefault();
    findAvailableChannels(session, findElement("#availability input").value.trim());
  };
  const request = !isStale && requests.get(session);
  renderContent("availability-answer", ...(request ? createAnswer(request, plan) : []));
}
