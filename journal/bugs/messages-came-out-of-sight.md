# Messages came out of sight with no badge

**Found by.** An independent test of the pages (screens-28).

**How it showed.** The list opened at its old position, and later messages were neither shown nor counted.

**Cause.** Opening the tab counted all messages as read, and a hidden list cannot be scrolled.

**Fix.** A message is unread until it has been in sight. The list opens at the first such, and a tap on the badge goes there.

**Test.** `on a phone, no message comes unseen, and the panel hides no hand, knock or end from the guide`.
