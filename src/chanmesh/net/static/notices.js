// The outcomes of the user's actions. An error stays until it is dismissed.

import { createButton, createElement, createText, findElement } from "./dom.js";

export function showNotice(message, isError) {
  const list = findElement("#notices");
  list.querySelector(".success")?.remove();
  const dismissButton = createButton("Dismiss", () => notice.remove());
  const notice = createElement("div", isError ? "failure" : "success", createText(message), dismissButton);
  list.append(notice);
}

export const clearNotices = () => findElement("#notices").replaceChildren();
