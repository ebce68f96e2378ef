# Damaged terms in `FILE.mandates` prevent a linked Python device's revocation

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** After one character of a study's stored terms changed, `revoke_mandates` and `sync_mandates` raised `state lacks the signed terms` for every study, and sent nothing. Go was not affected.
- **Cause:** To [record their columns](linked-device-trains-removed-column.md), both first listed the stored mandates, which fails if no stored terms have a grant's hash.
- **Fix:** They read each mandate separately, and skip one that is damaged. The ledger's list then replaces it.
- **Test:** `test_damaged_terms_do_not_block_a_linked_device`, which failed without the fix.
- **Cost:** None.
