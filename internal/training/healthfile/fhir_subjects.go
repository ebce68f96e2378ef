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

// getName cannot equal an ID.
func (i identifier) getName() string {
	if i.Value == "" {
		return ""
	}
	return "|" + i.Value
}

type subjectReference struct {
	Reference  string
	Identifier identifier
}

// listNames omits the identifier beside a relative reference, whose ID is of the Patient's own server.
func (s subjectReference) listNames() []string {
	if strings.HasPrefix(s.Reference, "Patient/") {
		return []string{getReferenceName(s.Reference)}
	}
	return []string{getReferenceName(s.Reference), s.Identifier.getName()}
}

// getReferenceName returns the ID in a reference, or the identifier's value in a search. A reference to a contained resource has neither.
func getReferenceName(reference string) string {
	if strings.HasPrefix(reference, "#") {
		return ""
	} else if _, query, isSearch := strings.Cut(reference, "?"); isSearch {
		values, _ := url.ParseQuery(query) // A malformed search names nobody that a Patient has.
		value := cmp.Or(values.Get("identifier"), query)
		return identifier{Value: value[strings.LastIndex(value, "|")+1:]}.getName()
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
		names = append(names, id.getName())
	}
	if p.BirthDate != "" {
		names = append(names, "born "+p.BirthDate)
	}
	return names
}

// contradicts reports whether the Patients have no common value in one identifier system. Linked records of one person do so too.
func (p patientResource) contradicts(other patientResource) bool {
	return len(p.Links)+len(other.Links) == 0 && slices.ContainsFunc(p.Identifiers, func(id identifier) bool {
		hasSystem := func(otherID identifier) bool { return otherID.System == id.System }
		isShared := func(otherID identifier) bool { return hasSystem(otherID) && slices.Contains(p.Identifiers, otherID) }
		return id.System != "" && slices.ContainsFunc(other.Identifiers, hasSystem) && !slices.ContainsFunc(other.Identifiers, isShared)
	})
}

// subjectChecker refuses the records of a second person, who signed nothing. A file has one patient. Several
// files may name that patient differently only if each name has a Patient, whose dates of birth addPerson compares.
type subjectChecker struct {
	// patients has the main names of the Patients that have each name.
	patients map[string][]string
	// fileSubjects are the patients to whom all resources of the current file so far can belong.
	fileSubjects []string
	// filePatient is the latest Patient of the current file that has identifiers.
	filePatient patientResource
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
	c.fileSubjects, c.filePatient, c.isAppleFile = nil, patientResource{}, path.Base(path.Dir(file.name)) == appleClinicalDirectory
}

// checkPatient takes the names of patient.
func (c *subjectChecker) checkPatient(patient patientResource, names ...string) error {
	if patient.contradicts(c.filePatient) {
		return errors.New("the Patient has the identifier of a second patient, expected the records of one")
	} else if len(patient.Identifiers) > 0 {
		c.filePatient = patient
	}
	return c.checkSubject(patientType, names...)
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
