package healthfile

import (
	"cmp"
	"hash/maphash"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/client/samples"
)

// statusRank orders an Observation's statuses as its life cycle does.
type statusRank int8

const (
	rankRegistered statusRank = iota - 2
	rankPreliminary
	rankFinal
	rankCorrected
	rankRetracted
)

var statusRanks = map[string]statusRank{
	"registered": rankRegistered, "preliminary": rankPreliminary,
	"amended": rankCorrected, "corrected": rankCorrected,
	"cancelled": rankRetracted, "entered-in-error": rankRetracted,
}

// version orders the copies of one Observation. updateMs and number are 0 if the copy does not state them.
type version struct {
	updateMs int64
	number   uint32
	codeHash uint16
	rank     statusRank
}

func (v version) isAfter(other version) bool {
	switch {
	case v.rank == rankRetracted || other.rank == rankRetracted:
		return v.rank > other.rank
	case v.number != 0 && other.number != 0 && v.number != other.number:
		return v.number > other.number
	case v.updateMs != 0 && other.updateMs != 0 && v.updateMs != other.updateMs:
		return v.updateMs > other.updateMs
	}
	return v.rank > other.rank
}

// observationKey identifies an Observation. server is empty unless a URL names it, and name is empty if nothing does.
type observationKey struct{ server, name string }

// parseObservationURL accepts an absolute or a relative URL, also that of one version.
func parseObservationURL(url string) observationKey {
	server, path, _ := strings.Cut(url, "Observation/")
	if path == "" {
		return observationKey{}
	}
	id, _, _ := strings.Cut(path, "/")
	return observationKey{strings.TrimPrefix(server, "/"), id}
}

func getObservationKey(entry bundleEntry, header resourceHeader, o *observation) observationKey {
	key := parseObservationURL(entry.FullURL)
	key.name = cmp.Or(header.ID, key.name, strings.TrimPrefix(entry.FullURL, "urn:uuid:"))
	if key.name == "" && len(o.Identifiers) > 0 {
		// The results of one order, or the readings of one device, can share an identifier.
		key.name = strings.Join([]string{o.Identifiers[0].System, o.Identifiers[0].Value, o.Code.getFirstCode(), o.getStartText()}, "|")
	}
	return key
}

// versionIndex has the last version of each Observation. It holds hashes, so that a million take about 40 MB.
type versionIndex struct {
	seed     maphash.Seed
	versions map[uint64]version
	servers  []string
}

func newVersionIndex() *versionIndex {
	return &versionIndex{seed: maphash.MakeSeed(), versions: map[uint64]version{}}
}

func (x *versionIndex) getVersion(header resourceHeader, o *observation) version {
	v := version{rank: header.getStatusRank(), codeHash: uint16(maphash.String(x.seed, o.Code.getFirstCode()))}
	if number, err := strconv.ParseUint(header.Meta.VersionID, 10, 32); err == nil {
		v.number = uint32(number)
	}
	if header.Meta.LastUpdated != "" {
		if updateTime, err := samples.ParseTime(header.Meta.LastUpdated); err == nil {
			v.updateMs = updateTime.UnixMilli()
		}
	}
	return v
}

func (x *versionIndex) addVersion(key observationKey, v version) {
	if key.name == "" {
		return
	} else if !slices.Contains(x.servers, key.server) {
		x.servers = append(x.servers, key.server)
	}
	hash := maphash.Comparable(x.seed, key)
	if known, found := x.versions[hash]; !found || v.isAfter(known) {
		x.versions[hash] = v
	}
}

func (x *versionIndex) addDeletion(entry bundleEntry) {
	if entry.Request.Method == http.MethodDelete {
		key := parseObservationURL(entry.Request.URL)
		key.server = cmp.Or(key.server, parseObservationURL(entry.FullURL).server)
		x.addVersion(key, version{rank: rankRetracted})
	}
}

// isSuperseded matches a copy that names no server with those of every server. Two servers can use one ID
// for different Observations, so only a correction replaces a copy with another code.
func (x *versionIndex) isSuperseded(key observationKey, v version) bool {
	servers := x.servers
	if key.server != "" {
		servers = []string{key.server, ""}
	}
	return slices.ContainsFunc(servers, func(server string) bool {
		last, found := x.versions[maphash.Comparable(x.seed, observationKey{server, key.name})]
		return found && last.isAfter(v) && (last.rank >= rankCorrected || last.codeHash == v.codeHash)
	})
}
