// Command fedfence runs and uses a consent-fenced federated training exchange.
package main

import "github.com/vuong-health-commons/fedfence/internal/cli"

func main() { cli.RunMain() }
