// Keeps the address bar and the browser's history in step with the view.

const GESTURE_MS = 400; // Changes closer together than this are one step to go back over.

export class Address {
  #hash = "";
  #timer = 0;
  #gestureEnds = 0;

  /** Notes the link of a view that came from the address itself. @param {string} hash */
  opened(hash) {
    clearTimeout(this.#timer);
    [this.#hash, this.#gestureEnds] = [hash, 0];
  }

  /** @param {string} hash @param {boolean} byUser Else it is no step to go back to. */
  show(hash, byUser) {
    if (hash === this.#hash) return;
    const begins = byUser && performance.now() > this.#gestureEnds;
    clearTimeout(this.#timer);
    this.#hash = hash;
    if (byUser) this.#gestureEnds = performance.now() + GESTURE_MS;
    // Browsers refuse a flood of changes, so the rest of a gesture is written when it pauses.
    if (begins) history.pushState(null, "", hash);
    else this.#timer = setTimeout(() => history.replaceState(null, "", hash), GESTURE_MS / 4);
  }
}
