// Filters are kept in session storage, which survives a reload and is separate for each window.

/**
 * Restores the value of `control`, and saves each change.
 * @param {string} key
 * @param {HTMLInputElement | HTMLSelectElement} control
 */
export function persistControl(key, control) {
  control.value = sessionStorage.getItem(key) ?? control.value;
  control.addEventListener("input", () => sessionStorage.setItem(key, control.value));
}
