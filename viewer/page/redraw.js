// Draws the page once for any number of changes, and tells assistive tools while it is busy.

/**
 * Returns the function to call after a change.
 * @param {() => boolean} draw Returns whether answers are still awaited.
 */
export function redrawing(draw) {
  let pending = false;
  const drawNow = () => {
    pending = false;
    document.body.ariaBusy = String(draw() || pending);
  };
  return () => {
    document.body.ariaBusy = "true";
    if (!pending) requestAnimationFrame(drawNow);
    pending = true;
  };
}
