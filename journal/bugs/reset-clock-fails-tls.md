# A clock that was over a year behind failed every handshake

- **Found by** a model tester, in the code.
- **Cause:** Certificates were backdated by one year.
- **Fix:** New ones are valid from 1970. Those of an existing cluster keep their dates.
- **Test:** `CertificateAuthorityTest#certificateIsValidOnAMachineWhoseClockHasBeenReset`
