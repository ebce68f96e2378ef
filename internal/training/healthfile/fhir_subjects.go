package healthfile

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// appleClinicalDirectory has the records of all providers of an Apple Health account, each with its own patient ID.
const appleClinicalDirectory = "clinical-records"

type identifier struct{ System, Value string }

type subjectReference struct {
	Reference  string
	Identifier identifier
}

// getReferenceName returns the ID in a reference, or the identifier's value in a search. A reference to a contained resource has neither.
func getReferenceName(reference string) string {
	if strings.HasPrefix(reference, "#") {
		return ""
	} else if _, query, isSearch := strings.Cut(reference, "?"); isSearch {
		values, _ := url.ParseQuery(query) // A malformed search names nobody that a Patient has.
		value := cmp.Or(values.Get("identifier"), query)
		return value[strings.LastIndex(value, "|")+1:]
	}
	reference, _, _ = strings.Cut(reference, "/_history/")
	return reference[strings.LastIndexAny(reference, "/:")+1:]
}

// nonPersonPattern matches a reference to the other kinds of subject.
var nonPersonPattern = regexp.MustCompile(`(^|/)(Device|Location)/`)

type patientResource struct {
	BirthDate, Gender string
	Identifiers       []identifier `json:"identifier"`
	// Links name other records of the same person.
	Links []struct{ Other subjectReference } `json:"link"`
}

// subjectChecker refuses the records of a second person, who signed nothing. A file has one patient. Several
// files may name that patient differently only if each name has a Patient, whose dates of birth addPerson compares.
type subjectChecker struct {
	// patientNames leads from each name of a Patient toward its main name, which leads to itself.
	patientNames map[string]string
	// fileSubject is the patient of the current file, and importSubject that of all files if they have no Patient.
	fileSubject, importSubject string
	isAppleFile                bool
}

// addPatient returns a name of the Patient, or "". Patients that share a name are one person.
func (c *subjectChecker) addPatient(id, fullURL string, patient patientResource) string {
	names := []string{id, getReferenceName(fullURL)}
	for _, id := range patient.Identifiers {
		names = append(names, id.Value)
	}
	for _, link := range patient.Links {
		names = append(names, getReferenceName(link.Other.Reference))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	mainName := c.findMainName(names...)
	for _, name := range names {
		c.patientNames[c.findMainName(name)] = mainName
	}
	return mainName
}

// findMainName returns that of the first of names that a Patient has, or else the first that is not empty.
func (c *subjectChecker) findMainName(names ...string) string {
	for _, name := range names {
		if _, found := c.patientNames[name]; found {
			for c.patientNames[name] != name {
				name = c.patientNames[name]
			}
			return name
		}
	}
	return cmp.Or(names...)
}

func (c *subjectChecker) beginFile(file inputFile) {
	c.fileSubject, c.isAppleFile = "", path.Base(path.Dir(file.name)) == appleClinicalDirectory
}

// checkSubject takes the names that one resource gives its subject.
func (c *subjectChecker) checkSubject(resourceType string, names ...string) error {
	name := c.findMainName(names...)
	if name == "" {
		return nil
	}
	_, hasPatient := c.patientNames[name]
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
