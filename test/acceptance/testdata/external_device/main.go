// Command external_device is a device that is built as a module of its own. It adds 0.25 to each parameter of study 1.
package main

import (
	"context"
	"log"
	"os"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, clusterPath, identityPath := context.Background(), os.Args[1], os.Args[2]
	exchange := requireValue(client.New(requireValue(protocol.LoadCluster(clusterPath)), client.Options{}))
	device := exchange.NewDevice(requireValue(identity.Load(identityPath)).DeviceKey)
	for {
		selection := requireValue(device.CheckIn(ctx, 1, 0))
		model := requireValue(tensor.ParseModel(tensor.DecodeDownload(selection.Model)))
		update := client.Update{Weight: 1}
		for range model.Parameters {
			update.Delta = append(update.Delta, 0.25)
		}
		upload := requireValue(selection.EncodeUpdate(model, update))
		err := selection.Upload(ctx, requireValue(upload, device.SignUpload(upload)))
		if err == nil {
			return
		}
		// On a slow machine the round can close first.
		log.Print(err)
	}
}
