// Command device trains a researcher's own model, a line, on one patient's
// data. It shows all that a device program needs. See examples/README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func main() {
	clusterPath := flag.String("cluster-file", "fedfence-cluster/cluster.json", "the cluster's public description")
	identityPath := flag.String("identity", "patient.json", "identity file from 'fedfence patient enroll'")
	dataPath := flag.String("data", "examples/device/data.json", "JSON object that maps data fields to values")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runDevice(ctx, *clusterPath, *identityPath, *dataPath)
	stop()
	if errors.Is(err, client.ErrNoMandate) {
		fmt.Println("stopped:", err)
	} else if !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runDevice(ctx context.Context, clusterPath, identityPath, dataPath string) error {
	cluster, err := protocol.LoadCluster(clusterPath)
	if err != nil {
		return err
	}
	exchange, err := client.New(cluster, client.Options{})
	if err != nil {
		return err
	}
	defer exchange.Close()
	keys, err := identity.Load(identityPath)
	if err != nil {
		return err
	}
	patient, err := keys.NewPatient(exchange)
	if err != nil {
		return err
	}
	participant := client.Participant[[]float32]{
		Patient:   patient,
		Device:    exchange.NewDevice(keys.DeviceKey),
		Study:     keys.StudyIDs["dose-response"],
		ReadField: func(name string) ([]float32, error) { return readField(dataPath, name) },
		Trainer:   client.TrainerFunc[[]float32](fitLine),
		OnOutcome: func(outcome client.Outcome, err error) {
			if err != nil {
				fmt.Println("no update:", err)
			} else {
				fmt.Printf("round %d: update accepted\n", outcome.Round)
			}
		},
	}
	return participant.Run(ctx)
}

func readField(dataPath, name string) ([]float32, error) {
	content, err := os.ReadFile(dataPath)
	if err != nil {
		return nil, err
	}
	var fields map[string][]float32
	err = json.Unmarshal(content, &fields)
	return fields[name], err
}

// fitLine runs SGD on response = slope*dose + intercept. task.Data has no
// postal_code, because the study's terms do not ask for it.
func fitLine(_ context.Context, task *client.TrainingTask[[]float32]) (client.Update, error) {
	const epochCount, learningRate = 20, 0.1
	doses, responses := task.Data["dose"], task.Data["response"]
	if len(task.Parameters) != 2 || len(doses) == 0 || len(doses) != len(responses) {
		return client.Update{}, fmt.Errorf("got %d parameters, %d doses and %d responses, expected 2 parameters and a response for each dose",
			len(task.Parameters), len(doses), len(responses))
	}
	slope, intercept := task.Parameters[0], task.Parameters[1]
	for range epochCount {
		for i, dose := range doses {
			residual := slope*dose + intercept - responses[i]
			slope -= learningRate * residual * dose
			intercept -= learningRate * residual
		}
	}
	return client.Update{Parameters: []float32{slope, intercept}, Weight: uint32(len(doses))}, nil
}
