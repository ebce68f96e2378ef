# A gateway kept every model that it fetched

- **Status:** fixed
- **Found by:** A model, from the code and single runs.
- **Symptom:** Its disk use grew with each model that a client read.
- **Cause:** A read stored its result, and a gateway neither archives nor evicts.
- **Fix:** A gateway stores no fetched model. The suspected [growth of a cgo build](../measurements/growth.md) was not examined further: releases are built without cgo.
- **Test:** `TestGatewayStoresNoFetchedModel`. It fails without the fix.
- **Cost:** Each read through a gateway fetches the model again. Files from before stay.
