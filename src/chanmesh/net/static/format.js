// Text for names, counts, times and frequencies.

import { MAX_WAITING_FOR_COUNT } from "./glossary.js";

const MAX_LISTED_NAME_COUNT = 8;
const UNIT_EXPONENTS = { GHz: 9, MHz: 6, kHz: 3, Hz: 0 };
const TIME_FORMAT = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "long" });

// Orders op1, op12, op100.
export const compareNames = new Intl.Collator(undefined, { numeric: true }).compare;

export const formatNumber = (value) => value.toLocaleString("en");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (seconds) => (seconds == null ? "–" : TIME_FORMAT.format(seconds * 1000));

// `totalCount` is the length of the list that `names` was cut from.
export function formatNames(names, totalCount = 0) {
  const sorted = [...names].sort(compareNames);
  const hiddenCount = Math.max(sorted.length, totalCount) - Math.min(sorted.length, MAX_LISTED_NAME_COUNT);
  const suffix = hiddenCount > 0 ? ` and ${formatNumber(hiddenCount)} more` : "";
  return sorted.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + suffix;
}

// An agent cuts the list of the operators that a change waits for, and does not count the others.
export const formatWaitingFor = (names) =>
  formatNames(names) + (names.length >= MAX_WAITING_FOR_COUNT ? ", at least" : "");

// `phrases` has [pattern, replacement] pairs, which apply in order.
export const replacePhrases = (text, phrases) => phrases.reduce((result, pair) => result.replace(...pair), text);

export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 2 : 0)} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

// The quotient is printed exactly, because a frequency has at most 15 significant digits.
export function formatFrequency(frequencyHz, unit) {
  unit ??= Object.keys(UNIT_EXPONENTS).find((name) => 10 ** UNIT_EXPONENTS[name] <= frequencyHz) ?? "Hz";
  return `${frequencyHz / 10 ** UNIT_EXPONENTS[unit]}\u00a0${unit}`;
}

// Return the frequency of `channel` under `plan`, or its number if `plan` is null.
export const formatChannel = (channel, plan) =>
  plan ? formatFrequency(plan.origin_hz + channel * plan.unit_hz, plan.display_unit) : String(channel);

export function describeBandPlan(plan) {
  const origin = plan.origin_hz ? `${formatChannel(0, plan)} + ` : "";
  return `Channel n is ${origin}n × ${formatFrequency(plan.unit_hz)}.`;
}
