# One study with typed columns stops the Python library of 1716145b

- **Status:** fixed, apart from the devices that such a study's mandate names
- **Found by:** a tester, a model.
- **Symptom:** `list_studies` raised an error once such a study existed, and so did a revocation of it by name.
- **Cause:** That library parses every terms document of a response, and knows only format 1.
- **Fix:** A response in JSON omits a document of format 2, unless the request has `Fedfence-Terms-Format`. The library takes the study for one of cluster version 1, so it can list and revoke it. Its grant signs no terms, and gets `TERMS_CHANGED`.
- **Remainder:** A linked Python device must parse the terms that each of its grants signs. While such a mandate names it, it trains in no study, and that of 1f132b5 gets an error instead of revoking. Omitting the mandate from its list would make it report a revocation that it never sent.
- **Test:** `TestJSONCallerGetsTypedTermsOnlyOnRequest`. By script, Python of 1716145b and both earlier binaries revoked such a study by name.
- **Cost:** One header.
- **Expected failure:** None. Only the released libraries show it, and they cannot change.
