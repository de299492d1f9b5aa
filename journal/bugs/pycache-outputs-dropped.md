# Compiled Python modules were dropped

- **Found by:** a model tester.
- **How it showed:** An edge byte-compiled a package through a script, and the next one archived it without the `.pyc` files.
- **Cause:** Every `__pycache__` was a scratch path unless the text of some command had "compileall" or "py_compile".
- **Fix:** It is an output like any other. Tasks get `PYTHONDONTWRITEBYTECODE=1`, which stops the caching of imports but no explicit
  compilation. Without that variable all importers of a module would be conflicting writers, and would run one after the other.
- **Test:** `NinjaEdgeFilesIT#keepsCompiledPythonModulesButCachesNoImport`
- **Cost and limits:** Tasks that ignore the variable, as with `python3 -I`, are ordered in that way. A local import that writes a cache
  reruns the edges that import the module once.
