# After the loss of a block's version rows and manifests, disk replacements dropped its intact models

- **Status:** fixed
- **Found by:** a model that read the code. It repeated on real processes.
- **Symptom:** with both segments lost and accepted, each replica was wiped in turn. `safe-to-stop` and `status` exited with 0, and no replica had the block's models afterwards.
- **Cause:** the model store and a backup's snapshot took hashes only from those two segments, and skipped the other versions. The database or a segment of records still had each record without its manifest.
- **Fix:** both search those records, within the block's time range.
- **Test:** `TestModelsOutlastTheLossOfTheirVersionRowsAndManifests`, on real processes, fails without the fix. `TestStubSearch…` cover the search.
- **Cost:** after each start, one scan of all records in the time range of such a block. If the segment of those records is lost too, [the rounds supply the hashes](lost-rows-manifests-and-records-lose-models.md).
