# An edit of a vendored source repeated its patch

- **Found by** a model tester.
- **How it showed:** An edge patched a file that no edge had extracted. After an edit of it, every build repeated the patch and failed.
- **Cause:** Such a file stayed an input of the edge, for the sake of formatters. No observation tells the two apart.
- **Fix:** As with `ninja`, an edit of an undeclared source does not rerun an edge that has changed its content.
- **Test:** `NinjaLocalFilesIT#editRerunsAnEdgeUnlessThatHasChangedTheContentWithoutDeclaringIt`. It replaces a test that expected the repeated patch.
- **Cost:** A formatter that does not declare a file no longer follows an edit of one that it has changed.
- **Limit:** If another file that the edge has read changes, it runs on its own result, since no edge can restore the original.
