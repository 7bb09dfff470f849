# Renewals stopped when the authority forgot the account

- **Found by** an independent test of the operator's tools.
- **How it showed.** Every later order failed, until the certificate expired.
- **Cause.** The account in `account.json` was used whatever the authority said of it.
- **Fix.** An order that is refused for its account makes a new one, and so does a damaged file.
- **Test.** `renewals_go_on_after_the_authority_has_forgotten_the_account`.
