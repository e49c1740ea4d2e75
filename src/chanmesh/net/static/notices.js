// The outcomes of the user's actions. An error stays until it is dismissed, and a success is brief.

import { createButton, createElement, createText, findElement, updateLayout } from "./dom.js";

const SUCCESS_TIMEOUT_MS = 10000;

const removeSuccess = () => updateLayout(() => findElement("#notices .success")?.remove());

// The answer to a form appears below it, where a notice would cover its buttons.
document.addEventListener("submit", removeSuccess, true);

export function showNotice(message, isError) {
  const list = findElement("#notices");
  const dismissButton = createButton("Dismiss", () => updateLayout(() => notice.remove()));
  const notice = createElement("div", isError ? "failure" : "success", createText(message), dismissButton);
  updateLayout(() => {
    list.querySelector(".success")?.remove();
    list.append(notice);
  });
  if (!isError) setTimeout(() => updateLayout(() => notice.remove()), SUCCESS_TIMEOUT_MS);
}

export const clearNotices = () => findElement("#notices").replaceChildren();
