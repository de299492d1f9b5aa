# A change of the graph gave a task the wrong layer

- **Found by** a model tester, at 897d5b6f.
- **How it showed:** A dyndep update of an unrelated edge made a task read the previous build's file.
- **Cause:** The worker asked for a layer by index, the leader answered from the current graph, and the worker cached the answer under the old key.
- **Fix:** The request names the key. An unknown key is refused, and the worker fetches the specification again.
- **Test:** `LayerStackTest#keyFromAnEarlierGraphNeverGetsAnotherLayersContent`
