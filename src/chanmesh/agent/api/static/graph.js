// Draws an explanation as a layered graph: rules, own cells, constraints, neighbours' cells.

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

export function formatChannels(channels) {
  const runs = [];
  for (const channel of [...channels].sort((a, b) => a - b)) {
    if (runs.at(-1)?.at(-1) === channel - 1) runs.at(-1).push(channel);
    else runs.push([channel]);
  }
  return runs.flatMap((run) => (run.length > 2 ? [`${run[0]}–${run.at(-1)}`] : run)).join(", ");
}

export function describeRelation({ type, cells, ...parameters }) {
  const parts = Object.entries(parameters).map(([name, value]) =>
    Array.isArray(value) ? `${value.length} ${name}` : `${name} ${value}`,
  );
  return [type, ...parts].join(", ");
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function truncateText(text, length) {
  return text.length > length ? `${text.slice(0, length - 1)}…` : text;
}

function buildGraph(explanation) {
  const layers = new Map(LAYERS.map(([kind]) => [kind, new Map()]));
  const edges = [];
  const addNode = (kind, key, label, detail) => {
    const nodes = layers.get(kind);
    if (!nodes.has(key)) nodes.set(key, { kind, label, detail });
    return nodes.get(key);
  };
  const addCell = (name, detail = "") => addNode("cell", name, name, detail);

  for (const [name, cell] of Object.entries(explanation.cells)) {
    addCell(name, `channels ${formatChannels(cell.channels)}`);
  }
  for (const [name, rule] of Object.entries(explanation.rules)) {
    const node = addNode("rule", name, name, describeRelation(rule));
    for (const cell of rule.cells) edges.push([node, addCell(cell)]);
  }
  const constraints = [
    ...Object.entries(explanation.constraints).map(([name, constraint]) => ({
      label: name,
      constraint,
      cell: constraint.cells[0],
      reference: constraint.cells[1],
    })),
    ...explanation.neighbour_constraints.map(({ operator, name, constraint }) => ({
      label: `${name} (of ${operator})`,
      constraint,
      cell: constraint.cells[1].split("/").at(-1),
      reference: `${operator}/${constraint.cells[0]}`,
    })),
  ];
  // Ordering each layer by the previous one avoids most crossings.
  const cellNames = [...layers.get("cell").keys()];
  constraints.sort((a, b) => cellNames.indexOf(a.cell) - cellNames.indexOf(b.cell));
  constraints.forEach(({ label, constraint, cell, reference }, index) => {
    const node = addNode("constraint", index, label, describeRelation(constraint));
    edges.push([addCell(cell), node], [node, addNode("neighbour", reference, reference, "neighbour's cell")]);
  });
  const linked = new Set(constraints.map(({ reference }) => reference.split("/")[0]));
  for (const operator of explanation.neighbours) {
    if (!linked.has(operator)) addNode("neighbour", operator, operator, "takes part indirectly");
  }
  return { layers, edges };
}

export function drawExplanation(explanation) {
  const { layers, edges } = buildGraph(explanation);
  const columns = LAYERS.map(([kind, heading]) => ({ heading, nodes: [...layers.get(kind).values()] })).filter(
    ({ nodes }) => nodes.length,
  );
  const rowCount = Math.max(0, ...columns.map(({ nodes }) => nodes.length));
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
        createShape("text", { y: -3 }, truncateText(label, 24)),
        createShape("text", { y: 14, class: "detail" }, truncateText(detail, 28)),
      ),
    );
  }
  return svg;
}
