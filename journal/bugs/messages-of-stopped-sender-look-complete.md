# `messages` was `complete` and empty for a sender that the end of the run had stopped

- **Found by:** a model tester, as a lead.
- **How it showed:** `channels` showed `sent: null`, and `messages` answered `complete: true` with no message.
- **Cause:** An unknown count was taken to imply an unavailable part, but the stopped sender's successor is pending and so has a known, empty one.
- **Fix:** The page, and so the snapshot, names the stopped attempt as `messages_unreadable`.
- **Test:** `SupersededChannelIT#messagesOfAStoppedSenderAreUnavailable`
