# A restarted ingest stayed a problem

**Found by.** an independent test of the pages in Chromium (one of its smaller finds).

**How it showed.** After an ingest's crash the owner's page showed an error until the next camera came, although the ingest was back.

**Cause.** The catalog names the ingest that had the camera, with its certificate. One that has restarted does not know the camera, and may have another certificate.

**Fix.** It is no problem if that ingest answers, or if its pool lists another certificate at its address.

**Test.** `a_crashed_ingest_is_no_problem_once_it_is_back`.
