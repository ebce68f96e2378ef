# A lost segment of models hides 63 intact files, and `member remove` drops their only copy

- **Status:** open
- **Found by:** a tester (a model), on real processes. Release 1f132b5 has it too.
- **Symptom:** two replicas lost a segment of models. The third lacked one model of that block, and so had the other 63 in files. The two answered `data_loss` for all 64, and `member remove` removed the third. It takes a fault on every disk. A backup before the removal has the 63.
- **Cause:** a replica that refers to a segment asks its peers only for that segment, and a lost segment blocks no removal.
- **Fix:** none. Two designs were examined and not built. If the block needs files again, each lost segment also counts as 64 lost models, in `status` and in accepted losses.
  If the repair of a segment first copies single models from peers, a peer's read of a model may begin its own repair of that segment, and the two could wait for each other. That needs a request for files only, and a deletion of those files after a repair.
- **Test:** `test/knownbugs/lost_segment_hides_intact_models.py` shows it.
- **Cost:** none.
