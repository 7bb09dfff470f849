# On a phone, *Messages* hid hands, knocks and the end from the guide

**Found by.** An independent test of the pages (screens-29).

**How it showed.** Nothing lasting told of them. After the end, *Send* said to send the message again.

**Cause.** The panel lay over the whole page.

**Fix.** It takes only the place of the list of people, below the marks and the notice, and counts the raised hands itself. A message of someone who is out of the call is refused at once.

**Test.** `on a phone, no message comes unseen, and the panel hides no hand, knock or end from the guide`.
