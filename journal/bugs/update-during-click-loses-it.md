# An update of the web page lost a click

- **Found by** a browser test that failed once on two cores. A model reviewer reproduced it.
- **How it showed:** A click on a task selected nothing if the run was resumed between the press and the release.
- **Cause:** The card of the freeze disappeared and the table moved up, so another element was under the pointer at the release.
- **Fix:** Statuses, panels and the list of runs are applied only after a click that is in progress (`clicks.js`). A command therefore also carries the epoch that was on the screen at the press.
- **Test:** "a click selects its task although the run is resumed before the release" in `display-tests.js`.
- **Cost:** The page stands still while a link or button is held down.
