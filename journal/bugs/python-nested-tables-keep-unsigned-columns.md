# Unsigned columns reach training code inside a container of tables or records

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A pair of DataFrames, a list of named tuples, and a deque or an object array of dictionaries kept `hiv_status`. Go had the same gap for a slice of maps.
- **Cause:** Any container other than a list of mappings counted as naming no columns, although its elements name them.
- **Fix:** Both libraries search such a container, and refuse it if an element names an unsigned column. They do not rebuild it, which would change the types that the training code reads.
- **Cost:** One pass over a list's elements. The attributes of other objects and the fields of Go structs are not examined.
- **Test:** `test_container_of_tables_or_records_is_refused_with_an_unsigned_column` and `TestSliceOfMapsWithAnUnsignedColumnIsNotTrainedOn`.
