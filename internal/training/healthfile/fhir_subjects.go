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
	Links             []struct {
		Other subjectReference
		Type  string
	} `json:"link"`
}

// listNames returns the names that the Patient may share with a relative.
func (p patientResource) listNames() (names []string) {
	for _, id := range p.Identifiers {
		names = append(names, id.Value)
	}
	if p.BirthDate != "" {
		names = append(names, "born "+p.BirthDate)
	}
	return names
}

// subjectChecker refuses the records of a second person, who signed nothing. A file has one patient. Several
// files may name that patient differently only if each name has a Patient, whose dates of birth addPerson compares.
type subjectChecker struct {
	// patients has the main names of the Patients that have each name.
	patients map[string][]string
	// fileSubjects are the patients to whom all resources of the current file so far can belong.
	fileSubjects []string
	// importSubject is the subject of all files if they have no Patient.
	importSubject string
	isAppleFile   bool
}

func listPatientNames(id, fullURL string, patient patientResource) []string {
	return append([]string{id, getReferenceName(fullURL)}, patient.listNames()...)
}

// addPatient also takes the names of the records that were merged with this one.
func (c *subjectChecker) addPatient(id, fullURL string, patient patientResource) {
	names := listPatientNames(id, fullURL, patient)
	mainName := cmp.Or(names...)
	for _, link := range patient.Links {
		if link.Type != "seealso" {
			names = append(names, getReferenceName(link.Other.Reference))
		}
	}
	for _, name := range names {
		if name != "" && !slices.Contains(c.patients[name], mainName) {
			c.patients[name] = append(c.patients[name], mainName)
		}
	}
}

func (c *subjectChecker) beginFile(file inputFile) {
	c.fileSubjects, c.isAppleFile = nil, path.Base(path.Dir(file.name)) == appleClinicalDirectory
}

// checkSubject takes the names that one resource gives its subject. The first that a Patient has decides.
func (c *subjectChecker) checkSubject(resourceType string, names ...string) error {
	name := cmp.Or(names...)
	if name == "" {
		return nil
	}
	subjects := []string{name}
	knownIndex := slices.IndexFunc(names, func(name string) bool { return c.patients[name] != nil })
	if knownIndex >= 0 {
		subjects = c.patients[names[knownIndex]]
	}
	if c.fileSubjects == nil {
		c.fileSubjects = slices.Clone(subjects)
	}
	if c.fileSubjects = slices.DeleteFunc(c.fileSubjects, func(subject string) bool { return !slices.Contains(subjects, subject) }); len(c.fileSubjects) == 0 {
		return fmt.Errorf("the %s is that of a second patient, expected the records of one", resourceType)
	} else if knownIndex >= 0 || c.isAppleFile {
		return nil
	}
	if c.importSubject = cmp.Or(c.importSubject, name); c.importSubject != name || len(c.patients) > 0 {
		return errors.New("the Observation may be that of a second patient: its subject differs from that of other resources, and no Patient resource has its ID or identifier")
	}
	return nil
}
