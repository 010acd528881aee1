//! Generates the OpenAPI document from the endpoints. `schemars` derives the schemas from the types and their comments.

use sablewire_api::ApiError;
use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Value, json};

use super::{endpoint::Endpoint, response::JSON_CONTENT_TYPE};

/// A field with a default is optional in a request and always present in a response, so each direction has a generator.
struct Generators {
    requests: SchemaGenerator,
    responses: SchemaGenerator,
}

/// The description of one endpoint.
pub struct Operation<'a> {
    path: &'static str,
    value: Value,
    generators: &'a mut Generators,
}

impl Operation<'_> {
    fn add_parameter(&mut self, parameter: Value) {
        self.value["parameters"].as_array_mut().expect("an operation starts with this array").push(parameter);
    }

    pub fn add_path_parameter<T: JsonSchema>(&mut self) {
        let name = self.path.split(['{', '}']).nth(1).expect("the endpoint's path has a parameter");
        let schema = self.generators.requests.subschema_for::<T>();
        self.add_parameter(json!({"name": name, "in": "path", "required": true, "schema": schema}));
    }

    pub fn add_query_parameters<T: JsonSchema>(&mut self) {
        self.add_query_parameters_except::<T>(&[]);
    }

    pub fn add_query_parameters_except<T: JsonSchema>(&mut self, excluded_names: &[&str]) {
        let query = T::json_schema(&mut self.generators.requests).to_value();
        let properties = query["properties"].as_object().expect("a query is a struct");
        for (name, schema) in properties.iter().filter(|(name, _)| !excluded_names.contains(&name.as_str())) {
            let is_required = query["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            self.add_parameter(
                json!({"name": name, "in": "query", "required": is_required, "schema": remove_null(schema)}),
            );
        }
    }

    pub fn set_request_body<T: JsonSchema>(&mut self, content_type: &str) {
        let schema = self.generators.requests.subschema_for::<T>();
        self.value["requestBody"] = json!({"required": true, "content": {content_type: {"schema": schema}}});
    }

    pub fn set_response_body<T: JsonSchema>(&mut self, content_type: &str) {
        let schema = self.generators.responses.subschema_for::<T>();
        self.value["responses"]["200"]["content"] = json!({content_type: {"schema": schema}});
    }

    pub fn set_response_type(&mut self, content_type: &str) {
        self.value["responses"]["200"]["content"] = json!({content_type: {}});
    }

    pub fn add_response_header(&mut self, name: &str, description: &str) {
        self.value["responses"]["200"]["headers"][name] =
            json!({"schema": {"type": "string"}, "description": description});
    }
}

/// A query string has no null. It omits the parameter instead.
fn remove_null(schema: &Value) -> Value {
    let mut fields = schema.as_object().expect("a parameter has a type").clone();
    fields.retain(|_, value| !value.is_null());
    if let Some(types @ Value::Array(_)) = fields.get_mut("type") {
        *types = types[0].take();
    }
    if let Some(Value::Array(alternatives)) = fields.remove("anyOf") {
        fields.extend(alternatives[0].as_object().cloned().unwrap_or_default());
    }
    fields.into()
}

pub fn build_document(endpoints: &[Endpoint]) -> Value {
    let settings =
        SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = "/components/schemas".into());
    let mut generators = Generators {
        requests: settings.clone().for_deserialize().into_generator(),
        responses: settings.for_serialize().into_generator(),
    };
    let mut paths = json!({});
    for Endpoint { route, describe_input, describe_output, .. } in endpoints {
        let value = json!({
            "operationId": route.operation_id,
            "summary": route.summary,
            "x-scope": route.scope.name(),
            "parameters": [],
            "responses": {"200": {"description": "Success."}, "default": {"$ref": "#/components/responses/Error"}},
        });
        let mut operation = Operation { path: route.path, value, generators: &mut generators };
        describe_input(&mut operation);
        describe_output(&mut operation);
        paths[route.path][route.method.as_str().to_lowercase()] = operation.value;
    }
    let error_schema = generators.responses.subschema_for::<ApiError>();
    let mut schemas = generators.responses.take_definitions(true);
    // A type that is used in both directions gets the schema that requires fewer fields.
    schemas.extend(generators.requests.take_definitions(true));
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Sablewire node API",
            "version": "1",
            "description": "x-scope names the weakest token that an operation accepts: readonly, invoice or admin.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            "responses": {"Error": {"description": "An error.", "content": {JSON_CONTENT_TYPE: {"schema": error_schema}}}},
            "schemas": schemas,
        },
    })
}
