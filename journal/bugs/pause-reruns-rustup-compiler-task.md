# A pause reran a loop of `rustc`

- **Found by** a model tester, in a fix.
- **How it showed:** Only with an installation by rustup.
- **Cause:** `rustc` is then rustup's proxy, which had no signature.
- **Fix:** It has one.
- **Test:** `ProgramKindTest#proxyOfRustupIsTheCompilerThatItIsNamedFor`
