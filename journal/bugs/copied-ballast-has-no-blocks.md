# A copied directory had no effective ballast

- **Status:** fixed
- **Found by:** a review of the code by a model.
- **Symptom:** Releasing the ballast of a copied directory would have freed no space.
- **Cause:** The file has blocks but size 0, so its copy has none, and an existing file was never allocated again.
- **Fix:** Each process allocates the ballast once, when there is room.
- **Test:** `TestCopiedBallastIsAllocatedAgain` failed without the fix.
- **Cost:** One allocation at each start.
