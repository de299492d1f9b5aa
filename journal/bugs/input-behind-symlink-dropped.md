# An input behind a symbolic link was dropped

- **Found by:** a model tester.
- **How it showed:** With `inputs: [include, include/external/zlib.h]`, where `external` is a link, the file was missing or came from the
  host.
- **Cause:** A nested input was dropped by comparing paths as text, and the enclosing directory is uploaded with its links as links.
- **Fix:** `TaskLinker` follows the uploaded links above each input, and refuses the workflow unless they lead to an input.
- **Test:** `WorkflowReaderTest#inputBehindAnUploadedLinkNeedsItsTargetAmongTheInputs`
