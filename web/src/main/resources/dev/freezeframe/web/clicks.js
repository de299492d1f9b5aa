// A browser clicks a link or button only if it is under the pointer at both the press and the
// release. An update that moves or reuses the element in between would lose or redirect the click.

/**
 * The updates that wait for the end of a click, or undefined if no click is in progress.
 * @type {(() => void)[] | undefined}
 */
let deferredUpdates;
let pressed = false;

/** Calls `update` now, or after the click that is in progress. @param {() => void} update */
export function runAfterClick(update) {
  if (deferredUpdates) {
    deferredUpdates.push(update);
  } else {
    update();
  }
}

function endClick() {
  pressed = false;
  // The click event follows the release.
  setTimeout(() => {
    if (!pressed) {
      const updates = deferredUpdates ?? [];
      deferredUpdates = undefined;
      updates.forEach((update) => update());
    }
  });
}

addEventListener("pointerdown", ({ button, target }) => {
  if (button === 0 && target instanceof Element && target.closest("a, button:enabled")) {
    pressed = true;
    deferredUpdates ??= [];
  }
});
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"]) {
  addEventListener(type, endClick);
}
// The page can miss a release, such as one outside its window.
addEventListener("pointermove", ({ buttons }) => pressed && buttons === 0 && endClick());
