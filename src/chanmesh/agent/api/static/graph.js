// Draws an explanation as a layered graph: rules, own cells, constraints, neighbours' cells.

import { createShape } from "./common/dom.js";
import { describeCell, describeRelation, listConstraints } from "./entries.js";

const LAYERS = [
  ["rule", "Your rules"],
  ["cell", "Your cells"],
  ["constraint", "Constraints"],
  ["neighbour", "Neighbours"],
];
const WIDTH = 1080;
const NODE_WIDTH = 200;
const NODE_HEIGHT = 46;
const ROW_HEIGHT = 58;
const HEADING_HEIGHT = 26;
const MAX_LABEL_LENGTH = 48;
const MAX_ROW_COUNT = 12;

const textContext = document.createElement("canvas").getContext("2d");

// Shorten `text` in the middle to the width of a node, because names often differ only at the end.
function truncateText(text, fontSize) {
  textContext.font = `${fontSize}px system-ui, sans-serif`;
  const characters = [...text];
  let count = Math.min(Math.floor(characters.length / 2), MAX_LABEL_LENGTH / 2);
  for (; count > 0 && textContext.measureText(text).width > NODE_WIDTH - 24; count--) {
    text = `${characters.slice(0, count).join("")}…${characters.slice(-count).join("")}`;
  }
  return text;
}

// A shortened number would read as another number.
const formatDetail = (detail) => (truncateText(detail, 12) === detail ? detail : "see the table");

function buildGraph(explanation, plan) {
  const layers = new Map(LAYERS.map(([kind]) => [kind, new Map()]));
  const edges = [];
  const addNode = (kind, key, label, detail) => {
    const nodes = layers.get(kind);
    if (!nodes.has(key)) nodes.set(key, { kind, label, detail });
    return nodes.get(key);
  };
  const addCell = (name, detail = "") => addNode("cell", name, name, detail);

  for (const [name, cell] of Object.entries(explanation.cells)) {
    addCell(name, describeCell(cell, plan));
  }
  for (const [name, rule] of Object.entries(explanation.rules)) {
    const node = addNode("rule", name, name, describeRelation(rule, plan));
    for (const cell of rule.cells) edges.push([node, addCell(cell)]);
  }
  const constraints = listConstraints(explanation);
  // Ordering each layer by the previous one avoids most crossings.
  const cellNames = [...layers.get("cell").keys()];
  constraints.sort((a, b) => cellNames.indexOf(a.cell) - cellNames.indexOf(b.cell));
  constraints.forEach(({ label, constraint, cell, reference }, index) => {
    const node = addNode("constraint", index, label, describeRelation(constraint, plan));
    edges.push([addCell(cell), node], [node, addNode("neighbour", reference, reference, "neighbour's cell")]);
  });
  const linked = new Set(constraints.map(({ reference }) => reference.split("/")[0]));
  for (const operator of explanation.neighbours) {
    if (!linked.has(operator)) addNode("neighbour", operator, operator, "takes part indirectly");
  }
  return { layers, edges };
}

// Return the graph, or null if it is empty or too large to read.
export function drawExplanation(explanation, plan) {
  const { layers, edges } = buildGraph(explanation, plan);
  const columns = LAYERS.map(([kind, heading]) => ({
    heading,
    nodes: [...layers.get(kind).values()],
  })).filter(({ nodes }) => nodes.length);
  const rowCount = Math.max(0, ...columns.map(({ nodes }) => nodes.length));
  if (!rowCount || rowCount > MAX_ROW_COUNT) return null;
  const svg = createShape("svg", {
    viewBox: `0 0 ${WIDTH} ${HEADING_HEIGHT + rowCount * ROW_HEIGHT}`,
    role: "img",
    "aria-label": "Graph of the entries that take part in the contradiction",
  });
  columns.forEach(({ heading, nodes }, columnIndex) => {
    const x = ((columnIndex + 0.5) * WIDTH) / columns.length;
    svg.append(createShape("text", { x, y: 14, class: "heading" }, heading));
    nodes.forEach((node, rowIndex) => {
      node.x = x;
      node.y = HEADING_HEIGHT + (rowIndex + 0.5 + (rowCount - nodes.length) / 2) * ROW_HEIGHT;
    });
  });
  for (const [left, right] of edges) {
    const [start, end] = [left.x + NODE_WIDTH / 2, right.x - NODE_WIDTH / 2];
    const middle = (start + end) / 2;
    const d = `M${start},${left.y} C${middle},${left.y} ${middle},${right.y} ${end},${right.y}`;
    svg.append(createShape("path", { d }));
  }
  for (const { kind, label, detail, x, y } of columns.flatMap(({ nodes }) => nodes)) {
    const rx = kind === "rule" || kind === "constraint" ? 4 : NODE_HEIGHT / 2;
    const box = { x: -NODE_WIDTH / 2, y: -NODE_HEIGHT / 2, width: NODE_WIDTH, height: NODE_HEIGHT, rx };
    svg.append(
      createShape(
        "g",
        { class: kind, transform: `translate(${x},${y})` },
        createShape("title", {}, `${label}: ${detail}`),
        createShape("rect", box),
        createShape("text", { y: -3 }, truncateText(label, 14)),
        createShape("text", { y: 14, class: "detail" }, formatDetail(detail)),
      ),
    );
  }
  return svg;
}
