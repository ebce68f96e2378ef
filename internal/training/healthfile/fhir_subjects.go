package healthfile

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
)

// appleClinicalDirectory has the records of all providers of an Apple Health account, each with its own patient ID.
const appleClinicalDirectory = "clinical-records"

type identifier struct{ System, Value string }

type subjectReference struct {
	Reference  string
	Identifier identifier
}

// getPatientName returns the ID or the identifier's value, or "".
func (s subjectReference) getPatientName() string {
	if _, query, isSearch := strings.Cut(s.Reference, "?"); isSearch {
		values, _ := url.ParseQuery(query) // A malformed search names nobody that a Patient has.
		value := cmp.Or(values.Get("identifier"), query)
		return value[strings.LastIndex(value, "|")+1:]
	}
	reference, _, _ := strings.Cut(s.Reference, "/_history/")
	return cmp.Or(reference[strings.LastIndexAny(reference, "/:")+1:], s.Identifier.Value)
}

// subjectChecker refuses the records of a second person, who signed nothing. A file has one patient. Several
// files may name that patient differently only if each name has a Patient, whose dates of birth addPerson compares.
type subjectChecker struct {
	// patientNames has the main name of a Patient under each of its names.
	patientNames map[string]string
	// fileSubject is the patient of the current file, and importSubject that of all files if they have no Patient.
	fileSubject, importSubject string
	isAppleFile                bool
}

// addPatient returns the Patient's main name.
func (c *subjectChecker) addPatient(entry bundleEntry, header resourceHeader, identifiers []identifier) (mainName string) {
	names := []string{header.ID, subjectReference{Reference: entry.FullURL}.getPatientName()}
	for _, id := range identifiers {
		names = append(names, id.Value)
	}
	mainName = cmp.Or(names...)
	for _, name := range names {
		if name != "" && (name == mainName || c.patientNames[name] == "") {
			c.patientNames[name] = mainName
		}
	}
	return mainName
}

func (c *subjectChecker) beginFile(file inputFile) {
	c.fileSubject, c.isAppleFile = "", path.Base(path.Dir(file.name)) == appleClinicalDirectory
}

func (c *subjectChecker) checkSubject(resourceType, name string) error {
	if name == "" {
		return nil
	}
	mainName, hasPatient := c.patientNames[name]
	name = cmp.Or(mainName, name)
	if c.fileSubject = cmp.Or(c.fileSubject, name); c.fileSubject != name {
		return fmt.Errorf("the %s is that of a second patient, expected the records of one", resourceType)
	} else if hasPatient || c.isAppleFile {
		return nil
	}
	if c.importSubject = cmp.Or(c.importSubject, name); c.importSubject != name || len(c.patientNames) > 0 {
		return errors.New("the Observation may be that of a second patient: its subject differs from that of other resources, and no Patient resource has its ID or identifier")
	}
	return nil
}
