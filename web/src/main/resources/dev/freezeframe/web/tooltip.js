import { createElement, updateChildren } from "./dom.js";

const POINTER_GAP_PX = 14;

/** Describes what is under the pointer on a canvas. */
export class Tooltip {
  element = createElement("div", { class: "tooltip row", role: "tooltip", hidden: true });

  /** @param {MouseEvent} event @param {import("./dom.js").Child[]} children */
  showAtPointer({ clientX, clientY }, ...children) {
    updateChildren(this.element, ...children);
    this.element.hidden = false;
    const { offsetWidth, offsetHeight, style } = this.element;
    const fitsBelow = clientY + POINTER_GAP_PX + offsetHeight < innerHeight;
    style.left = `${Math.min(clientX + POINTER_GAP_PX, innerWidth - offsetWidth)}px`;
    style.top = `${fitsBelow ? clientY + POINTER_GAP_PX : clientY - POINTER_GAP_PX - offsetHeight}px`;
  }

  hide() {
    this.element.hidden = true;
  }
}
