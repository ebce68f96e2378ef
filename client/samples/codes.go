package samples

import (
	"fmt"

	"github.com/vuong-health-commons/fedfence/client/samples/ucum"
)

// The LOINC codes of an ECG's lead I, and of its classification.
const (
	ECGCode               = "11524-6"
	ECGClassificationCode = "8601-7"
)

const sleepCode = "93832-4"

// Kind describes a common LOINC code. Terms may use any other code too.
type Kind struct {
	// Name can replace the code in a study file. Unit is the default there, and is empty for a text.
	Name, Code, Unit string
	// HealthKitType is the identifier without HKQuantityTypeIdentifier, or empty.
	HealthKitType string
	// IsCumulative means that a value is a total over its interval, so that only sums have a meaning.
	IsCumulative bool
	// MolarMass is in g/mol, or 0.
	MolarMass float64
}

// Kinds lists the codes that the portal names in words, and that `device run` reads from Apple Health.
var Kinds = []Kind{
	{Name: "heart_rate", Code: "8867-4", Unit: "/min", HealthKitType: "HeartRate"},
	{Name: "resting_heart_rate", Code: "40443-4", Unit: "/min", HealthKitType: "RestingHeartRate"},
	{Name: "heart_rate_variability", Code: "80404-7", Unit: "ms", HealthKitType: "HeartRateVariabilitySDNN"},
	{Name: "respiratory_rate", Code: "9279-1", Unit: "/min", HealthKitType: "RespiratoryRate"},
	{Name: "oxygen_saturation", Code: "59408-5", Unit: "%", HealthKitType: "OxygenSaturation"},
	{Name: "systolic_pressure", Code: "8480-6", Unit: "mm[Hg]", HealthKitType: "BloodPressureSystolic"},
	{Name: "diastolic_pressure", Code: "8462-4", Unit: "mm[Hg]", HealthKitType: "BloodPressureDiastolic"},
	{Name: "body_temperature", Code: "8310-5", Unit: "Cel", HealthKitType: "BodyTemperature"},
	{Name: "weight", Code: "29463-7", Unit: "kg", HealthKitType: "BodyMass"},
	{Name: "height", Code: "8302-2", Unit: "cm", HealthKitType: "Height"},
	{Name: "body_mass_index", Code: "39156-5", Unit: "kg/m2", HealthKitType: "BodyMassIndex"},
	{Name: "body_fat", Code: "41982-0", Unit: "%", HealthKitType: "BodyFatPercentage"},
	{Name: "waist_circumference", Code: "8280-0", Unit: "cm", HealthKitType: "WaistCircumference"},
	{Name: "glucose", Code: "2339-0", Unit: "mg/dL", HealthKitType: "BloodGlucose", MolarMass: 180.15588},
	{Name: "hba1c", Code: "4548-4", Unit: "%"},
	{Name: "cholesterol", Code: "2093-3", Unit: "mg/dL", MolarMass: 386.654},
	{Name: "hdl_cholesterol", Code: "2085-9", Unit: "mg/dL", MolarMass: 386.654},
	{Name: "creatinine", Code: "2160-0", Unit: "mg/dL", MolarMass: 113.118},
	{Name: "steps", Code: "55423-8", Unit: "{steps}", HealthKitType: "StepCount", IsCumulative: true},
	{Name: "walking_distance", Code: "55430-3", Unit: "km", HealthKitType: "DistanceWalkingRunning", IsCumulative: true},
	{Name: "active_energy", Code: "41981-2", Unit: "kcal", HealthKitType: "ActiveEnergyBurned", IsCumulative: true},
	{Name: "exercise_time", Code: "55411-3", Unit: "min", HealthKitType: "AppleExerciseTime", IsCumulative: true},
	{Name: "sleep", Code: sleepCode, Unit: "h", IsCumulative: true},
	{Name: "ecg", Code: ECGCode, Unit: "uV"},
	{Name: "ecg_classification", Code: ECGClassificationCode},
	{Name: "birth_date", Code: "21112-8"},
	{Name: "sex", Code: "46098-0"},
}

// FindKind returns the element of Kinds with the given name or code, or else one that has only that code.
func FindKind(nameOrCode string) Kind {
	for _, kind := range Kinds {
		if kind.Name == nameOrCode || kind.Code == nameOrCode {
			return kind
		}
	}
	return Kind{Code: nameOrCode}
}

// NewConversion converts the values of the kind between two units.
func (k Kind) NewConversion(from, to string) (ucum.Conversion, error) {
	conversion, err := ucum.NewConversion(from, to, k.MolarMass)
	if err != nil {
		err = fmt.Errorf("code %s: %w", k.Code, err)
	}
	return conversion, err
}
