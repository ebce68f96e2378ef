//go:build ignore

// Prints the certificate of the authority in the file os.Args[1], signed again to expire in the year 3000.
package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log"
	"os"
	"time"
)

func main() {
	authority, err := tls.LoadX509KeyPair(os.Args[1], os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	authority.Leaf.NotAfter = time.Date(3000, time.January, 1, 0, 0, 0, 0, time.UTC)
	certificate, err := x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey)
	if err == nil {
		err = pem.Encode(os.Stdout, &pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	}
	if err != nil {
		log.Fatal(err)
	}
}
