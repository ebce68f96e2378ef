package portal

import (
	"cmp"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// getWitnessName returns "" in an exchange without a witness.
func (p *Portal) getWitnessName() string {
	return cmp.Or(p.reader.GetWitness(), new(protocol.Witness)).Name
}

// addCosigning returns the receipt in the ledger's response to GetReceipt, with the key "cosigned": the time and the revoked
// studies of its record, or null without a majority. It copies no other key, so the page never takes the operator's word for that one.
// An invalid receipt is not cosigned.
func addCosigning(exchange *client.Client, requestBody, responseBody []byte) []byte {
	request, response := new(fedfencev1.GetReceiptRequest), new(fedfencev1.GetReceiptResponse)
	options := protojson.UnmarshalOptions{DiscardUnknown: true}
	decodeErr := cmp.Or(options.Unmarshal(responseBody, response), options.Unmarshal(requestBody, request))
	var cosigned map[string]any
	if payload, err := protocol.ParsePayload(request.GetSignedRequest().GetPayload()); cmp.Or(decodeErr, err) == nil {
		proven, err := exchange.CheckCosigning(response.GetReceipt(), payload.GetHeader().Patient, request.GetPosition())
		if err == nil && proven.IsCosigned {
			cosigned = map[string]any{"timeMs": proven.Record.GetTimeMs(), "revokedStudyIds": proven.ListRevokedStudies()}
		}
	}
	encoded, _ := json.Marshal(map[string]any{"receipt": response.GetReceipt(), "cosigned": cosigned}) // Neither value can fail.
	return encoded
}
