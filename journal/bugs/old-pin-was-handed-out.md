# A renewed certificate's old pin was handed out

- **Found by** an independent test of the operator's tools.
- **How it showed.** A relay with `--server-name` and no `--name` showed its new certificate, and still told browsers to pin the old.
- **Cause.** Its entry in the member list was made once, at its start.
- **Fix.** The entry follows the certificate, and etcd takes it to the other relays. A static list is the operator's file, and still needs the new hash.
- **Test.** `a_renewed_certificates_pin_is_handed_out` and `a_viewer_is_told_the_pins_of_renewed_certificates`.
