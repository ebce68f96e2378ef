package healthfile

import (
	"cmp"
	"hash/maphash"
	"net/http"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/client/samples"
)

// statusRank orders the statuses of an Observation or a DiagnosticReport as its life cycle does.
type statusRank int8

const (
	rankRegistered statusRank = iota - 2
	rankPreliminary
	rankFinal
	rankCorrected
	rankRetracted
)

var statusRanks = map[string]statusRank{
	"registered": rankRegistered, "preliminary": rankPreliminary, "partial": rankPreliminary,
	"amended": rankCorrected, "corrected": rankCorrected, "appended": rankCorrected,
	"cancelled": rankRetracted, "entered-in-error": rankRetracted,
}

// version orders the copies of one resource. updateMs and number are 0 if the copy does not state them.
type version struct {
	updateMs int64
	number   uint32
	codeHash uint16
	rank     statusRank
}

func (v version) isAfter(other version) bool {
	switch {
	case v.number != 0 && other.number != 0 && v.number != other.number:
		return v.number > other.number
	case v.rank == rankRetracted || other.rank == rankRetracted || v.number != 0 && v.number == other.number:
		// One version number with two times belongs to two servers.
	case v.updateMs != 0 && other.updateMs != 0 && v.updateMs != other.updateMs:
		return v.updateMs > other.updateMs
	}
	return v.rank > other.rank
}

// keyScope separates the IDs of different providers. Either field is empty if the copy does not state it.
type keyScope struct{ server, subject string }

func (s keyScope) mayEqual(other keyScope) bool {
	return cmp.Or(s.server, other.server) == cmp.Or(other.server, s.server) && cmp.Or(s.subject, other.subject) == cmp.Or(other.subject, s.subject)
}

// resourceKey identifies an Observation or a DiagnosticReport, unless name is empty.
type resourceKey struct {
	keyScope
	resourceType, name string
}

// parseResourceURL accepts an absolute or a relative URL, also that of one version.
func parseResourceURL(url, resourceType string) resourceKey {
	key := resourceKey{resourceType: resourceType}
	if server, path, found := strings.Cut(url, resourceType+"/"); found {
		key.server = strings.TrimPrefix(server, "/")
		key.name, _, _ = strings.Cut(path, "/")
	}
	return key
}

func getResourceKey(entry bundleEntry, header resourceHeader, o *observation) resourceKey {
	key := parseResourceURL(entry.FullURL, header.ResourceType)
	key.name = cmp.Or(header.ID, key.name, strings.TrimPrefix(entry.FullURL, "urn:uuid:"))
	if key.name == "" && len(o.Identifiers) > 0 {
		// The results of one order, or the readings of one device, can share an identifier.
		key.name = strings.Join([]string{o.Identifiers[0].System, o.Identifiers[0].Value, o.Code.getFirstCode(), o.getStartText()}, "|")
	}
	// A bundle can give the subject another UUID in each export.
	if strings.Contains(o.Subject.Reference, "Patient/") {
		key.subject = getReferenceName(o.Subject.Reference)
	}
	return key
}

// versionIndex has the last version of each resource. It holds hashes, so that a million take about 40 MB.
type versionIndex struct {
	seed     maphash.Seed
	versions map[uint64]version
	scopes   map[keyScope]bool
}

func newVersionIndex() *versionIndex {
	return &versionIndex{seed: maphash.MakeSeed(), versions: map[uint64]version{}, scopes: map[keyScope]bool{}}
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

func (x *versionIndex) addVersion(key resourceKey, v version) {
	if key.name == "" {
		return
	}
	x.scopes[key.keyScope] = true
	hash := maphash.Comparable(x.seed, key)
	if known, found := x.versions[hash]; !found || v.isAfter(known) {
		x.versions[hash] = v
	}
}

func (x *versionIndex) addDeletion(entry bundleEntry) {
	if entry.Request.Method != http.MethodDelete {
		return
	}
	for _, resourceType := range []string{observationType, reportType} {
		key := parseResourceURL(entry.Request.URL, resourceType)
		key.server = cmp.Or(key.server, parseResourceURL(entry.FullURL, resourceType).server)
		x.addVersion(key, version{rank: rankRetracted})
	}
}

// isSuperseded lets only a correction replace a copy with another code, because two providers can use one ID.
func (x *versionIndex) isSuperseded(key resourceKey, v version) bool {
	for scope := range x.scopes {
		if !scope.mayEqual(key.keyScope) {
			continue
		}
		last, found := x.versions[maphash.Comparable(x.seed, resourceKey{scope, key.resourceType, key.name})]
		if found && last.isAfter(v) && (last.rank >= rankCorrected || last.codeHash == v.codeHash) {
			return true
		}
	}
	return false
}
