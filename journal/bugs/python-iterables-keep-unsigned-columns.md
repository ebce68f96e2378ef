# Unsigned columns reach training code in an iterator, or under a signed key

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `build_client` got `hiv_status` from a `csv.DictReader`, a generator of dictionaries, `dict.values()` and `read_csv(chunksize=1)`. In Python and Go, so did a table under a signed key. Go also passed iterators, channels and structs.
- **Cause:** The fix of [python-nested-tables-keep-unsigned-columns](python-nested-tables-keep-unsigned-columns.md) searched a list of known containers, and passed every other type. It searched only data without column names.
- **Fix:** One recursive check runs on the result of the reduction, whatever its form. It accepts only types whose contents it can enumerate, or that hold only numbers. It refuses every other type by name.
- **Rejected:** Refusing only iterators would still pass a `DataLoader` or a dataclass. Consuming an iterator into a list would change the type that training code reads, and may never end.
- **Cost:** An app that returned its own class or struct must return its values instead. Each read makes one pass over the cells that are not in a numeric array.
- **Limit:** The check is by name. It cannot tell what unnamed values mean, or whether the labels of a nested Series are columns if none is signed. The result of `read_records` is only reduced, because it goes to the library's queries.
- **Test:** `test_type_that_cannot_be_inspected_is_refused`, `test_unsigned_column_under_a_signed_one_is_refused` and `TestValuesAreInspectedAtEveryDepth`. PyTorch tensors were tested only through a stand-in with `__dlpack__`.
