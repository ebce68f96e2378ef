# The Android recipe sends every retry to one replica

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** Retries went to a dead replica.
- **Cause:** The recipe put the role's server name in OkHttp's URL, and OkHttp pools connections by that name.
- **Fix:** Apps use the phone library, which has the Go client's failover. `docs/reference/phones.md` no longer has the recipe, and tells other apps to give each server its own client.
- **Test:** None for the text. The retry tests of `client` cover the library's failover.
- **Cost:** None.
