package protocol

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// ServerListHeader is an HTTP header of both APIs. In a request it has the tag of the list that the
// client knows. If the server has confirmed another list, the response has that list in the same header.
const ServerListHeader = "Fedfence-Servers"

// MaxServerListSize bounds an encoded list, so that a response header fits in 8 KiB.
const MaxServerListSize = 7 << 10

// GatewayNamePrefix begins the name of every gateway, and of no other node.
const GatewayNamePrefix = "gateway-"

// MaxGatewayCount bounds the gateways of a cluster, to each of which the leader sends every entry.
const MaxGatewayCount = 16

// IsGateway reports whether the ledger replica name is a gateway, which serves patients
// and never votes. The name is in the credential, so no setting can make a gateway vote.
func IsGateway(name string) bool { return strings.HasPrefix(name, GatewayNamePrefix) }

// ServerList holds the servers of a cluster. Ledgers includes the gateways.
type ServerList struct {
	Ledgers, Aggregators []Server
	// Revocations are unverified after ParseServerList.
	Revocations []NodeRevocation
	// Sequence, unless 0, is that of the sender's statement. A client with a lower one fetches the statement.
	Sequence uint64
}

// ListServers returns the servers of the cluster file.
func (c *Cluster) ListServers() ServerList {
	return ServerList{Ledgers: slices.Concat(c.Ledgers, c.Gateways), Aggregators: c.Aggregators}
}

// EncodeEntries returns the sorted ledgers as "ledger NAME ADDRESS", any "statement sequence NUMBER",
// the revocations as "revoked NAME SIGNATURE", the sorted aggregators, and their sorted sites as "site NAME SITE".
func (l ServerList) EncodeEntries() []string {
	encodeEntries := func(role string, servers []Server) (entries []string) {
		for _, server := range servers {
			entries = append(entries, role+" "+server.Name+" "+server.Address)
		}
		slices.Sort(entries)
		return entries
	}
	entries := encodeEntries("ledger", l.Ledgers)
	if l.Sequence > 0 {
		entries = append(entries, fmt.Sprint("statement sequence ", l.Sequence))
	}
	for _, revocation := range l.Revocations {
		entries = append(entries, "revoked "+revocation.Name+" "+base64.StdEncoding.EncodeToString(revocation.Signature))
	}
	var sites []Server
	for _, server := range slices.Concat(l.Ledgers, l.Aggregators) {
		if server.Site != "" {
			sites = append(sites, Server{Name: server.Name, Address: server.Site})
		}
	}
	return slices.Concat(entries, encodeEntries("aggregator", l.Aggregators), encodeEntries("site", sites))
}

// EncodeHeader returns as many entries as fit in MaxServerListSize, separated by commas.
func (l ServerList) EncodeHeader() string {
	encoded := strings.Join(l.EncodeEntries(), ",")
	if len(encoded) > MaxServerListSize {
		return encoded[:max(0, strings.LastIndexByte(encoded[:MaxServerListSize], ','))]
	}
	return encoded
}

// ParseServerList decodes the result of EncodeHeader. It skips the entries of unknown roles.
func ParseServerList(encoded string) (list ServerList, err error) {
	for entry := range strings.SplitSeq(encoded, ",") {
		switch fields := strings.Fields(entry); {
		case len(fields) != 3:
			return list, fmt.Errorf("server list has the entry %.100q, expected ROLE NAME ADDRESS", entry)
		case fields[0] == "ledger":
			list.Ledgers = append(list.Ledgers, Server{Name: fields[1], Address: fields[2]})
		case fields[0] == "statement":
			list.Sequence, _ = strconv.ParseUint(fields[2], 10, 64) // It is only a hint.
		case fields[0] == "revoked":
			signature, _ := base64.StdEncoding.DecodeString(fields[2]) // A malformed signature fails verification.
			list.Revocations = append(list.Revocations, NodeRevocation{Name: fields[1], Signature: signature})
		case fields[0] == "aggregator":
			list.Aggregators = append(list.Aggregators, Server{Name: fields[1], Address: fields[2]})
		case fields[0] == "site":
			for _, servers := range [][]Server{list.Ledgers, list.Aggregators} {
				if index := slices.IndexFunc(servers, func(server Server) bool { return server.Name == fields[1] }); index >= 0 {
					servers[index].Site = fields[2]
				}
			}
		}
	}
	return list, nil
}

// ComputeServerListTag returns the first 8 bytes of the SHA-256 of an encoded list, in hexadecimal.
func ComputeServerListTag(encoded string) string {
	hash := sha256.Sum256([]byte(encoded))
	return hex.EncodeToString(hash[:8])
}
