// The outcomes of the user's actions. An error stays until it is dismissed.

import { createButton, createElement, createText, findElement, updateLayout } from "./dom.js";

export function showNotice(message, isError) {
  const list = findElement("#notices");
  const dismissButton = createButton("Dismiss", () => updateLayout(() => notice.remove()));
  const notice = createElement("div", isError ? "failure" : "success", createText(message), dismissButton);
  updateLayout(() => {
    list.querySelector(".success")?.remove();
    list.append(notice);
  });
}

export const clearNotices = () => findElement("#notices").replaceChildren();
