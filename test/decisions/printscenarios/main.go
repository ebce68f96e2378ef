// Command printscenarios writes the scenarios of package decisions as JSON, for the tests of the Python library.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/vuong-health-commons/fedfence/test/decisions"
)

func main() {
	scenarios, err := decisions.LoadScenarios()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(scenarios)
	}
	if err != nil {
		log.Fatal(err)
	}
}
