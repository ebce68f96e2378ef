import os
import time

from portal_harness import (
    IS_CONTROL,
    Browser,
    Cluster,
    Proxy,
    get_status,
    reserve_port,
    run_case,
    start_process,
    wait_until,
)


def get_page_script(browser):
    return browser.run_script("return document.querySelector('script[type=module]').getAttribute('src')")


def check_case():
    cluster = Cluster(ledger_count=1)
    study_id = cluster.create_study("heart")
    old_port = reserve_port()
    start_process(
        [
            os.environ["RELEASED_FEDFENCE"],
            "portal",
            "--cluster",
            cluster.directory,
            "--listen",
            f"127.0.0.1:{old_port}",
        ],
        "old-portal.log",
    )
    wait_until(lambda: get_status(old_port, "/config.json") == 200, "old portal listens")
    load_balancer = Proxy(old_port)
    enrollment = cluster.run_json("patient", "enroll", "patient.json")
    cluster.run_command("patient", "grant", "patient.json", "heart", "--yes")
    browser = Browser("phone", load_balancer.port)

    def visit_portal(port):
        browser.call_driver("POST", "/url", {"url": "about:blank"})
        load_balancer.target_port = port
        browser.open_page()
        time.sleep(10)  # The browser checks for a new service worker after the load.
        print("old" if port == old_port else "new", "server, page", get_page_script(browser))

    visit_portal(old_port)
    old_script = get_page_script(browser)
    visit_portal(cluster.portal_port)
    visit_portal(cluster.portal_port if IS_CONTROL else old_port)
    assert get_page_script(browser) != old_script, "the third visit must show the new page"
    browser.type_text("#entered-recovery-code", enrollment["recovery_code"])
    browser.click_element("#recover")
    browser.wait_for_text("#own-studies", "Taking part")
    visit_portal(old_port)
    visit_portal(old_port)
    browser.click_element(f"#revoke-{study_id}")
    browser.click_element("#dialog-submit")
    time.sleep(4)
    status = browser.get_text("#status")
    assert IS_CONTROL or "refused" in status, status
    # The patient repeats the refused revocation with the command line, and later joins again.
    cluster.run_command("patient", "revoke", "patient.json", "heart")
    cluster.run_command("patient", "grant", "patient.json", "heart", "--yes")
    assert cluster.list_active_studies(enrollment["patient_id"]) == [study_id]
    for _ in range(2):
        visit_portal(cluster.portal_port)
    active_studies = cluster.list_active_studies(enrollment["patient_id"])
    return active_studies == [
        study_id
    ], f"active studies after the upgrade: {active_studies}; status after the revocation: {status!r}"


run_case(check_case)
