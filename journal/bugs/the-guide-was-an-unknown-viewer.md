# A visit's page showed the guide as an unknown viewer who stayed no time

**Found by.** An independent test of the pages (screens-19).

**How it showed.** The guide talked for a whole visit, and was listed as a number that "stayed 0:00".

**Cause.** The guide's page asks for no name, and a visit's page has only names. A page without video was also not counted once it had changed relay.

**Fix.** The guide's page calls itself "Guide" unless it has a name, which is what others in the call were shown anyway. The time has been counted since b633bbb6: in two calls of 69 s in which the guide changed relay three and four times, it had all of it, where a322ce73 did not list it.

**Test.** `a call that was not recorded has a page that says who came and how the picture was`.
